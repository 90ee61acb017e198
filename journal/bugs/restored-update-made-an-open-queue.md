# A restored cluster gave tasks out before `resume`

Topic: Backups, founding and recovery

Suspected by a model reading the code, and shown by one testing the operator's tools.

A backup fell while an `update` into a new queue waited behind another operation. The restored cluster finished the update, and a robot claimed its tasks before anybody had checked the site.

A restore pauses the queues that exist, and the update created its own later. `Quarantine` now creates the queue of each running update first. At worst that leaves an empty queue.

`QuarantineTest` shows it.
