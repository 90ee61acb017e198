# A restart set a quiet group's time back

Topic: Leases, sessions and time

Found by models testing the task board and replication.

## How it showed

A delay and a lease of 100 s had run for 85 s without a write when all nodes were restarted. The delay ended 91 s late, and the lease had grown from 15 s to 99.
Apart from that, a look-up in a quiet group said `done` after the retry window, where `resolve` said 410.

## Cause

Group time is stored only in entries, and a quiet group had none, while reads went by an estimate. The look-up went by the last entry instead.

## Fix

While a lease or delay runs, the sequencer logs a timer message in each second without an entry (`Timekeeper`). A note in each replica's state would have kept the log quiet,
but groups without timers would have paid for it too, and the entries also [show stalls](lease-ends-in-an-outage.md).

A restart can still lose that second. So a read counts a lease down no further than 1.25 s past the last entry, and after a restart of all replicas it starts from there: what it shows never grows.
The look-up goes by the estimate of elapsed time, as finished tasks do, and wall clocks carry that across a restart.

## Cost

One small entry and sync a second in an otherwise idle group that has a timer, so positions rise there without a write. For 1.25 s after a restart of all replicas, a lease is shown up to that much
too short, while its grace runs anyway.

## Test

`TimerMessagesTest`, `RetriesTest.aLookUpEndsWithTheWindowInAQuietGroupToo` and `QuietTimeScenariosTest`. `LeaseChecker` catches the planted bug `time-not-marked`.
