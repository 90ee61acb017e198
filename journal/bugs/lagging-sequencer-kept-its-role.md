# A sequencer that lagged in applying stopped all timers

Topic: Commands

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

A model testing that on real nodes found two faults.

| fault | cause | fix |
|---|---|---|
| No lease ended for 11 to 31 s, some time after the handover | The former sequencer's dispatcher heard of it only behind its backlog. It took that for an outage, and its next timer message gave all leases their grace | The dispatcher asks its host whether it still has the role |
| With all disks equally slow, the role moved ten times a minute | The heir only had to keep up at that moment | It must have done so for 10 s |

**Cost.** Timers are about 2 s late each time that a lagging node gives the role up, and up to 10 s if every follower has just lagged too. A sequencer that shuts down finds no heir while all its followers lag, and its group then fails over.

**Tests.** `SlowApplyScenariosTest`, and `BlockedApplyScenariosTest.aDelayEndsOnTimeThoughTheSequencerLagsInApplying`, which was expected to fail.
`LaggingSequencerTest` was deleted. It showed the same bug on a stand-in for the group that has no handover.
