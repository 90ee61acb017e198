# Searches showed the tasks of a zone that had been given back to a site

Topic: Feeds and searches

Found by the model that [let a forgotten site back in](forgotten-site-kept-out.md), on real nodes.

**How it showed.** `viewq zones` listed the zone twice, once with the tasks that its second owner had set aside. No command could reach those, so one that was overdue or dead would also have kept its alert firing.

**Cause.** Searches and the counts of stranded tasks left out only zones that a split had taken. A site had never taken a zone with tasks before.

**Fix.** They leave out those of sites too, and the counts are made anew whenever the group's zones change.

**Cost.** The rows stay in the store. A lease among them can still make an event when it ends.

**Test.** `OwnedZonesTest.noSearchOrCountShowsTheTasksOfAZoneThatWasGivenBack`.
