# Fewer keepers deleted a lost site's last copies

Topic: Backups, founding and recovery

Found by a model that tested the standbys on real processes. A site was lost, and the first of its three keepers had an empty disk. `standby remove` was refused, but `standby add --replicas 1` kept that keeper, and the others deleted all 100 confirmed tasks.

**Cause.** `Standbys.placed` awaited only keepers that were new. With none new, it dropped the former ones at once.

**Fix.** When the number falls, all that stay are awaited. A node that is taken off stays a former keeper even if it was awaited itself. The rule is in [custody of copies](../decisions/custody-of-copies.md).

**Cost.** The space is freed a few seconds later, and not before a keeper that stays is running.

**Tests.** `CustodyScenariosTest.theKeeperThatStaysGetsAllThatTheOthersHaveOfALostSite`, with an empty disk and with an old copy, and `StandbysTest`. The planted bug is `fewer-keepers-await-nobody`.
