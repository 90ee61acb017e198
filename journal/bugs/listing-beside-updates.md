# A paged listing missed or repeated a wave whose priority changed

Topic: Commands

A model noted it while building waves, and it stayed as an assumption.

A cursor was a place in claim order. An `update` that made a wave more urgent moved its unread tasks behind the cursor, and the listing ended without them. One that made it less urgent had the rest listed again.

From level 2 a queue keeps the places that updates have taken its waiting tasks from (`FormerPlaces`), and a cursor has the number of the event at which its listing began.
Each page first lists the tasks that were updated since the last page and had been ahead of the cursor. It then goes on, past all updated tasks. So each task comes once, at any replica.

| rejected | why |
|---|---|
| A flag, or an error, after any update | Programs that list a queue and update each task would never finish |
| Reading the updates from the events | A reader that pauses for a minute would scan millions of other events |
| Listing all updated tasks at the end | It repeats those that were listed before their update |

It costs an index entry for each update of a waiting task. A queue keeps 1,000 of them and four for each waiting task. A reader that falls further behind gets 400, and is told to begin again.

`ListingBesideUpdatesTest` pages through random updates, claims and restarts. `OverlappingOperationsTest` has the first story.
