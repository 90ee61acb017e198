# A search by lock missed blocked tasks

Found by a model testing the command line.

`viewq search pallet-7` found nothing while a blocked step had that lock. The search read the lock's lanes and runs, which have no blocked task.

From level 2, blocked tasks have an index by lock. It costs a row for each such lock.
A task that was enqueued at level 1 is not in it until it is updated. Filling it needs a job over all blocked tasks, which was not written.

`NameSearchTest` shows both.
