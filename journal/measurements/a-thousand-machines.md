# A thousand machines, with time to spare

## The question

Does a failure cost as little among 1,000 machines as among five, when the servers have time to spare?
[The one earlier run](measured-scale.md#a-thousand-machines) could not say: 700 of its servers had one core, and 390 were over 90% busy before any fault.
One machine cannot say either, since 32 cores hold some tens of loaded nodes, and the simulator has no CPU.

A smaller question comes first: how many cores does a server need here, to have time to spare? Two clusters of 30 machines answer it,
with the large run's load on each server. One has servers of one core, and one of two.
