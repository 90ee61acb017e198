# A search by lock missed blocked tasks

Topic: Feeds and searches

Found by a model testing the command line.

`viewq search pallet-7` found nothing while a blocked step had that lock. The search read the lock's lanes and runs, which have no blocked task.

From level 2, blocked tasks have an index by lock. It costs a row for each such lock.
That first left out the tasks that were blocked at level 1. A job could fill the index, but would not help before the level is raised.
So the search now compares those tasks one by one, as it does dead ones, at either level. That takes a page for each thousand of them. The ledger has the last ticket of level 1, where the comparing ends.

`NameSearchTest` shows both.
