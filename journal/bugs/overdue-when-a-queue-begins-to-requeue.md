# Overdue when a queue begins to requeue

Topic: Leases, sessions and time

A model reading the code noted that tasks which are already overdue stay held when their queue is set to `on_overdue: "requeue"`.

That is so, and it stays. The manual said that a lease which runs out acts as a requeue, and these ran out under the promise that no timer gives their tasks
to a second device. Requeueing them would free all their locks at once, though their robots may still be at the pallets. Nothing is hidden or lost: they stay in `viewq overdue`
and in its alert, their holders can finish them, and `release` frees each. The manual now says so, and
`TimersTest.aTaskThatIsAlreadyOverdueStaysWithItsHolderWhenItsQueueBeginsToRequeue` holds it.
