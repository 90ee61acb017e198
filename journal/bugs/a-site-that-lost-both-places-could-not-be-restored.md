# A promoted site that lost its host too could not be restored

Topic: Backups, founding and recovery

Found by a model that read the new refusals of the directory, and then followed them on real processes. It was never released.

**How it showed.** A site burned and was promoted. Its host was lost before the discard. `cluster replace-site` for the host named `standby remove --force`, that named `standby discard`, and that was refused since the site did not serve. So neither the site nor the host's own groups could be restored from a backup.

**Cause.** The refusal that [protects a host's guest](restoring-a-host-took-its-guest-back.md) relied on a forced removal, which `Transitions` refused while old data was kept. Each was tested alone.

**Fix.** A forced removal passes, and gives up the old data with the standby. The fence stays, so a resume still needs the operator's word. The command still refuses it while the site serves, since `discard` then works, and asks first.

**Cost.** Only the command guards against that now. The directory cannot tell whether a group serves.

**Tests.** `TransitionsTest.aPromotedSiteThatHasLostItsHostTooIsRestoredOnceItsOldDataIsGivenUp`. `PromoteTest` has the refusal.
