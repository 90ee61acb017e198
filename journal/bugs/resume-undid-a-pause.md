# `resume` undid a supervisor's pause

Topic: Backups, founding and recovery

Found by a model testing the operator's tools.

While `viewq resume` ran, a supervisor paused a queue that it had not reached. The command then unpaused it, and a robot got its task.

The command lists up to 1,000 queues, and unpauses them over some seconds with a plain `configure`. It now reads each queue again just before, which costs a read for each.

That left a window of one round trip. So from level 2 the write also has a condition, `if_paused_by_restore`, which the group judges as it applies it. Nodes of 0.3.0 must never be sent that field.

At level 1 the window stays, and no fix is possible. A `configure` there has no condition but its expiry, returns only the new settings, and leaves no event, so the pause can be neither spared nor noticed.
It needs a cluster that 0.3.0 restored, since this release restores at level 2. `QuarantineTest.soDoesOneAtTheFirstLevel` is expected to fail.

`ZoneCommandsTest` shows the read, and `QuarantineTest.aPauseJustBeforeTheWriteOfAResumeStays` the condition.
