# Calls that waited for a job flooded the log, and ticks starved

Topic: Commands

**Found** by the simulator: seeds 9114922, 1009110127 and 2009109031 at 9f311207, and seed 176 at 3de36c9e. Later changes gave those seeds other stories, so each was traced at its own commit.

| seed | its trace |
|---|---|
| 9114922, 176 | Followers sent small messages again and again at the network's pace. The sequencer fell 9 s and more behind, kept its role, and was never ready again |
| 1009110127 | A replica with a slow apply thread had hundreds of a job's entries before it, and missed a request's deadline |
| 2009109031 | The same at a sequencer, behind the followers' copies |

**Causes.** A call that waits for a job costs nothing to defer, so it earned no rest and was multicast again at once. A guard slowed that only while no timer message came at all.
And a dispatcher's ticks queued behind its deliveries, each of which has a turn to itself during a job.

**Fixes.** Such a call is parked until its job ends (`DeferredCalls`). It tries again meanwhile after 1, 2, 4 and up to 256 ms, since a claim cancels a few recalled tasks itself, and may get through long before the recall ends.
That replaces the guard. A tick that has waited until the next is due runs after the present delivery (`ToDispatcher`). The [handover](lagging-sequencer-kept-its-role.md) is the third part.

At first that slowed such a claim to 32 tasks a second, which a script for another bug showed. A try that has cancelled tasks is now not parked.

**Cost.** While a zone has a recall or a cascade, any of its calls that is deferred many times can wait up to a quarter of a second longer than it had to.

**Tests.** `SlowApplyScenariosTest` was written first, and all of it failed. Each fix was then taken out alone.

| scenario | fails without |
|---|---|
| `aCallThatWaitsForAJobIsSeldomLoggedAndGoesOnAsTheJobEnds` | Parking: 3,159 entries instead of 1,035, for a job of 1,000 |
| `aFollowerThatLagsBehindAJobKeepsItsDeadlines` | The early tick, with the message of the last two seeds |
| `callsThatWaitForAJobDoNotKeepASlowSequencerFromEndingIt` | Both parking and the handover. Either ends the livelock |

`WaitingForAJobTest` was expected to fail, and passes.
