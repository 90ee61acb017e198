# `resume` undid a supervisor's pause

Found by a model testing the operator's tools.

While `viewq resume` ran, a supervisor paused a queue that it had not reached. The command then unpaused it, and a robot got its task.

The command lists up to 1,000 queues, and unpauses them over some seconds with a plain `configure`. It now reads each queue again just before, which costs a read for each.

That narrows the window to one round trip, and does not close it. Closing it needs a condition in the write. That is a new field, which nodes of 0.3.0 must never be sent, and it was not added.

`ZoneCommandsTest` shows the read, and an expected failure in `QuarantineTest` what is left.
