# The Java example robot completed a task that it had not picked

Topic: The Java client

Found by a model testing the clients.

**How it showed.** A completion was applied, and its answer was lost for longer than the retry window. The robot's next task had the same, recurring id, and was completed at once.

**Cause.** The robot remembers what it has picked until the completion is answered. It kept that after it had learned that it held nothing.

**Fix.** It forgets it before each claim, as the Python robot does.

**Cost.** None.

**Test.** `RobotTest.picksALaterTaskWithTheIdOfOneWhoseCompletionGotNoAnswer`.
