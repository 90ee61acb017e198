# A count from before a tag was forgotten covered new tasks

Topic: Halts and the task board

A model suspected it from the code, and a unit test showed it. A supervisor reads a wave's `arrivals`. The wave is finished and its tag forgotten, and the next wave has the same tag and size. A recall with the old count then cancelled that wave. Queues and `deaths` had the same fault. No release has these fields.

**Cause.** The counts lived in the row that was deleted.

**Fix.** Each is now the end of the group's events plus its last ticket, as of the last arrival or death, so no value comes twice. The first version had only the events, and a model testing it showed that a restore takes those back. A name that has had no arrival since it was forgotten matches any value, as it covers nothing new.
Starting from the highest forgotten count would have needed another stored field.

**Cost.** The values are no longer numbers of tasks, and take a few bytes more in each row.

**Test.** `InflowTest.soDoAsManyNewcomersAfterTheNameWasForgotten` and `andAsManyAfterARestore`. Its other tests now read the values that they used to spell out.
