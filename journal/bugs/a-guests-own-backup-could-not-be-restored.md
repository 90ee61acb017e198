# A guest's own backup could not be restored

Topic: Backups, founding and recovery

Found by a model that tested the operator's tools on real processes. A site was promoted, and so had no standby. It and its host were each backed up with `--site`, and both checks passed. The host was then lost. `restore` refused the guest's backup under either name, so only `recover --start-empty` was left.

**Cause.** A site's backup no longer has its guests, but `replace-site` still seats their groups on the host's new nodes. A restore filled a node once, from one backup, and only under the name of the node's own site.

**Fix.** `restore --also BACKUP` reads further backups for the groups that the first lacks, and the message of exit code 4 names it. A guest's name is taken for the nodes where it serves. That also brings back a zone that came from another site, from that site's backup.

Two other ways were considered and not built. Sending a guest home in `replace-site` needs home nodes that are empty, and they may be dead or running. Adding to a restored directory would give up the rule that a restore is whole or absent.

**Cost.** One option.

**Test.** `LostHostTest.aHostAndItsGuestAreRestoredEachFromItsOwnBackup`.
