# A restore reordered held tasks, and dropped a running release

Topic: Backups, founding and recovery

Found by models testing backups and the known issues.

After a restore, held tasks were listed by the ends of their leases. A release of overdue tasks that was running in the backup ended without its remaining tasks.

Both came from the new tokens. `Quarantine` gave them out along each queue's leases, and a token is also a task's place in the order of claims. The release took a task with a newer token for a later claim.

Tokens are now given in the order of the old ones, and a running release hears of them. Dropping its check of tokens was rejected, since that would change entries of clusters which 0.3.0 restored. It costs nothing.

`QuarantineTest` shows both, and `CompatibilityTest` restores a backup of 0.3.0.
