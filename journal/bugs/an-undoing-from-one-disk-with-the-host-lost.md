# With the host lost too, an undoing applied an aborted operation

Topic: Backups, founding and recovery

Found by a model that tested recoveries. The only old disk was that of a sequencer that had been cut off from its own site, and its log ended in an operation that the others had aborted. The refusal of such a disk held only while the host served.

**Cause.** A fenced replica applies its whole log, so that `gap` can list the end. It cannot leave that out afterwards, as a recovery does.

**Fix, in part.** The undoing is now refused with the host lost too, and names the ways that apply nothing aborted: more old nodes, the host's nodes, or a backup.
`--force` still takes the disk, since a backup may be a day older, and the end of a follower's log has usually been confirmed. To mend that too, the fenced store would have to stop at the last stable entry, with a second store for `gap`, and a new record in the journal. That was not built.

**Test.** `UndoFromOneDiskTest` demands the refusal, and goes on to show what `--force` does, as a known issue.
