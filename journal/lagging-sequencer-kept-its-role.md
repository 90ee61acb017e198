# A sequencer that lagged in applying stopped all timers

**Found** by a model testing the core, with a sequencer whose disk took 20 ms a read. Writes went on through the followers, but for 60 s no delay, lease or recall ended.

**Cause.** Only the sequencer sends timer messages, and only while it keeps up with the log. It orders without applying, so nothing held the followers back, and it handed over only for slow syncs.
Keeping up was also judged by deliveries alone. A megabyte may be delivered and not applied, which can be minutes of small entries.

**Fix.** A replica *lags* if it is a second behind in delivering or in applying (`Deliverer.lags`). A sequencer that has lagged for another second hands over to a follower that does not.
A follower that lags reports itself unfit, in a field that 0.3.0 has too, so the role returns only after 10 to 20 s without a lag.

| option | verdict |
|---|---|
| Send timer messages while lagging | They end only what was due by the sender's last delivery, so they would be as late as it is |
| Have followers send them | The sequencer alone hears which holders are waiting, and may not requeue without that |
| Stop ordering until it has caught up | One slow replica would set everybody's pace |

**Cost.** Timers are about 2 s late each time that a lagging node gives the role up. A sequencer that shuts down finds no heir while all its followers lag, and its group then fails over.

**Tests.** The first two of `SlowApplyScenariosTest`, and `BlockedApplyScenariosTest.aDelayEndsOnTimeThoughTheSequencerLagsInApplying`, which was expected to fail.
`LaggingSequencerTest` was deleted. It showed the same bug on a stand-in for the group that has no handover.
