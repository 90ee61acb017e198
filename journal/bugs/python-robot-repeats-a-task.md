# The Python example robot repeated a task

Topic: The Python client

Found by models testing the clients and trying a task that crashes its robot.

**How it showed.** After a restore it picked a task whose completion had not got through a second time. A task that crashed it was resumed
for ever.

**Cause.** It remembered a task by its token, which a restore changes. Resuming is no new attempt, so `max_attempts` never applied.

**Fix.** It remembers the id and the attempt until the completion is decided. It counts resumptions in a file, and gives the task back after
three. Giving it back at every start would free the lock of a pallet that the robot may be carrying.

**Cost.** A small file, while a resumed task is under way.

**Test.** `RobotTest`.
