# An outcome reached too few dependants in its step

Topic: Halts and the task board

Found by models testing the task board and the core. The manual promises the first 1,024.

| what showed | cause | from level 2 |
|---|---|---|
| A cancellation reached 256 of 1,000 dependants with four links each | Removing a dependant's other links took steps too | They do so only in jobs |
| During a recall, a completion did not reach its only dependant | Its `next` had met a recalled task, whose dependants used up the steps | Those are left to a job |

One cancellation can now remove 102,400 links, about as many as one enqueue can make.

`StepsTest` shows both, under both versions.
