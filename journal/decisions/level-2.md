# Adding level 2

Topic: Tasks and storage

0.3.0 promises that the next release runs beside it, and several fixes change what an entry does. No level had been added before, and a model reading the code listed where the path was unfinished.

## Recording 0.3.0 first

Before any fix, its own code wrote a sample of its data, with steps, waves and histories, and a log of 1,500 random messages with each result and digest (`LogSampleWriter`).
The log's limits are so small that jobs overlap and 110 messages are deferred. A fix that changes an answer at level 1 fails `EarlierLogsTest`.

It is the first sample with dates. `CompatibilityTest` compares them, but for three that must move: the end of a lease or delay, which stands still while no node runs, the oldest task's wait, and the dates of work that is done after the sample was taken.
Its first run showed that a restore changed the order of held tasks.

After the fixes to the board, the same writer made 1,000 more logs with 0.3.0's board. That halted on 27 of them, and one lacked a verb. The mended board halted on none of those seeds.
It replayed 970 of the other 972 with every result and digest. On the last two, 0.3.0 differs from itself: without a cache a claim cancelled other recalled tasks than with one. There the mended board gives the events that 0.3.0 gives with a cache.

## New clusters began at level 1

The first map is implied by `node.toml`, so they would have kept every bug that needs level 2 until somebody ran `cluster upgrade`. `init` now writes `first_level`. A file without it means level 1, and 0.3.0 refuses a file with it.
Test: `InitTest.aClusterBeginsAtTheHighestLevel`.

That was not enough. Every group is founded at level 1, and rose only at its sequencer's next tick, so a waiting client's first requests had the old rules.
Founding a group with the level's row would make its first state depend on each node's map. Instead a replica whose node knows of a higher level sends the rise itself, and holds new requests until it is delivered. That costs one round trip, once.
Test: `LevelRiseTest`.

## The simulator

Seeds without sites now begin at the highest level. Those with sites begin at the first, and half of them upgrade.

Scripted scenarios stay at the first level. The one further entry shifted their timing, and two tests turned out to depend on it: `ScaleRunTest` demands a whole cluster at a fixed moment, which then fell within a handover, and the expected failure `aHubThatLagsBySecondsLeadsSoon` passed. Neither was changed.
