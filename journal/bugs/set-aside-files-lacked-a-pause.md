# Set-aside files lacked a queue's pause and a task's delay, and offered replies

Topic: Backups, founding and recovery

Found by a model that tested `cluster discard`. A supervisor had paused a queue at a site that a recovered directory then forgot. After the manual's import, a robot got the queue's task. By reading, delayed tasks lost their delays, and a reply was imported although its task would reply again at the other owner.

**Cause.** The files had tasks and capacities only, and were made by older code than `gap`'s. The manual also set the capacities last, after the tasks of a closed lock were out.

**Fix.** Settings other than the defaults get a file, and the manual sets them and the capacities first. Delays come from the code that `gap` uses.
A group cannot know whether the other owner has a reply's task. So replies get a file of their own, whose lines `import` refuses until a person has checked them.

**Tests.** `OwnedZonesTest.aPausedQueuesPauseIsSavedWithItsTasks`, which showed the bug before, and `aDelayedTaskIsSavedWithItsDelayAndAReplyApartFromTheOtherTasks`.
The comparisons with earlier releases (`MachinePair`) still demand the same saved tasks, but put the replies last on both sides.
