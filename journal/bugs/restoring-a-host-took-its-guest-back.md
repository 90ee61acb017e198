# Restoring a lost host took its guest back to the backup

Topic: Backups, founding and recovery

Found by a model that read the code, and shown on real processes. A site served at its host, and its own node had a current copy. The host was destroyed and restored as the manual said. The guest went back to the backup too, and every command exited with 0.

**Cause.** `SiteChanges.replace` gave every stranded group to the new nodes.

**Fix.** The directory refuses that if it would take groups of another site that has a standby, or of a site that is switching. The refusal names the promotion, with its `--to`. For a guest without a standby, the command's question names the guest.

**Cost.** If both places are lost, the copies must first be given up with `standby remove --force`.

**Test.** `TransitionsTest.aHostIsReplacedOnlyOnceItsGuestHasGoneHomeOrGivenUpItsCopies`.
