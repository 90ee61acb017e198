# A release behind a recall took a lease that ended later

Topic: Halts and the task board

Found by a model testing the core.

A wave was recalled, and its overdue tasks were released. A task whose lease ended only during the recall was released too, so a second robot got its lock.

A release knows its tasks by their overdue event: one that has had no event since the release began was overdue by then.
But a task meets all its operations in one step, and the recall recorded the owed event just before the release looked.

From level 2, `BulkChanges` decides which releases take a held task before it changes it. At level 1 the entry must keep its meaning. It costs nothing.

`OverlappingOperationsTest` shows both versions.
