# Remembered steps stopped all forgetting

Topic: Halts and the task board

Found by a model that tested limits.

**How it showed.** 20,000 tasks followed one step, which had 1,111 before it. The idle group stayed busy, and another zone's finished id was still taken 70 s later, with `--keep-finished 20s`.

**Cause.** A walk that is cut short at 1,000 steps noted nothing on the steps that it had passed. So each task walked them all, and nothing is forgotten while an alarm is late.

**Fix.** From level 4, a walk that is cut short looks for the nearest step that an earlier walk has renewed. That step gets a walk of its own, and a note at which later walks stop. Noting it on each task's direct steps would not help tasks that each have one of their own in between.

**Cost.** A shared step keeps its own nearest 1,000, so a few more are remembered than were promised.

**Tests.** `BoundedSearchesTest.andSoTheyDoThroughOverAThousand` and the one after it.
