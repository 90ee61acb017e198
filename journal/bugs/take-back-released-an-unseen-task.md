# The dashboard took back a task that it had not shown

Topic: Leases, sessions and time

**Found by** a model that used the dashboard in a browser.

**How it showed.** While "Take back the overdue" was open, the overdue task was completed and another robot's fell overdue. Confirming released that one, though nobody had checked on its robot.

**Cause.** The page compared only counts, and then released whatever was overdue.

**Fix.** The dialog lists each task with its holder, and releases each by its id, with an `expect` that names the claim. So the group refuses any other, at every level.
Comparing lists in the page would leave a gap before the write, as long as its retries last.

**Cost.** Two requests for each task, and at most 1,000 tasks to a dialog. Closing the tab stops the rest.

**Tests.** `waves.test.js`: "a task that takes the place of the overdue one is not released unseen".
