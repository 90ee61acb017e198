# A keeper said that it was filled, and lacked the latest work

Topic: Backups, founding and recovery

Found by a model that tested the operator's tools on real processes. A keeper was drained, and the site was destroyed while the heir copied a group from it. The standby had all 2,000 confirmed tasks. The promotion had 900.

**Cause.** `SiteCopies.isFilled` asked only whether each copy had been complete at *some* time. A snapshot has been, when it was taken.

**A first fix that failed.** It demanded that the copy be complete at some time after the keeper was awaited. That stops a keeper that returns with an old copy. But a snapshot is taken just after that moment, however long it then takes to arrive.

**Fix.** `Keepers.isLevelWith` compares with each former keeper as it is now. The heir must have its last entry, or be within a second of it, since they take turns at being ahead while the site writes. A silent one may have all that the site had when it last answered, so the heir must have more than that.

A former keeper that was away through a recovery can have what no heir ever gets. So a copy from an earlier era than its group's is set aside before it is deleted, unless it was discarded.

**Cost.** If the site and a former keeper are both dead, `cluster wait` does not end before a promotion. If the site dies in the second of the report, the heir can lack that second.

**Tests.** `StandbyScenariosTest.aDrainedKeeperWaitsUntilItsHeirHasWhatCameAfterTheSnapshot` and `CustodyScenariosTest.aKeeperThatWasAwayThroughARecoverySetsAsideWhatThatHasLost`. The planted bugs are `old-copy-counts-as-filled`, `fresh-snapshot-counts-as-filled` and `copy-from-before-a-recovery-deleted`.
