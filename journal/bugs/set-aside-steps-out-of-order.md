# `import` refused a second owner's blocked tasks

Topic: Backups, founding and recovery

Found by a model testing the clients.

**How it showed.** The saved file listed a step above the one that it waits for, so `import` refused all of it.

**Cause.** Tasks were saved queue by queue.

**Fix.** A blocked task is saved after the blocked tasks that it waits for (`InOrderOfSteps`).

**Cost.** The group keeps their ids in memory while it writes the file. Past 200,000 of them, the rest are saved in the old order.

**Test.** `OwnedZonesTest.aBlockedTaskIsSavedAfterThoseThatItWaitsForInAnyQueue`.
