# The dashboard left out dependants, and called a growing queue falling

**Found by** a model that used the dashboard in a browser.

| how it showed | cause | fix | test in `waves.test.js` |
|---|---|---|---|
| A recall asked about 2 tasks and reported 2, but 5 were cancelled | The other 3 waited for one of those | The dialog and the outcome say that such tasks are cancelled too. They are not counted, which would take a walk over the whole wave | "a recall says that it cancels the tasks that wait for its own" |
| A queue grew from 1 to 500, and its badge said "falling" | The badge went only by the oldest wait | A queue that has grown by a fifth, and by five tasks, is rising | "a queue that grows as its oldest task is taken is rising" |
| A release made here read like a robot's in the history | Its session had a made-up name | The worker is named `NAME/dashboard-…` | "a wave's overdue tasks are named, and only those are released" |
