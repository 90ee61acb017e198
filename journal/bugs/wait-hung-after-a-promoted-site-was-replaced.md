# Every change hung after a promoted site got new machines

Topic: Backups, founding and recovery

Found by a model that followed the manual on real processes. After a promotion and `replace-site`, `cluster wait` and the drain of a node at another site never ended, and showed nothing left to move.

**Cause.** The new keepers were awaited, but nothing is copied before the discard.

**Fix.** A site with old data does not count as being filled. The progress line names the keepers that are waited for, and the last line names the nodes that still have old data.

**Test.** `PromotionsTest.newMachinesOfAPromotedSiteLeaveNothingToWaitFor`.
