# A replica that stopped during a bulk load pinned its node's log

Topic: Halts and the task board

Found by the model that made [a throw stop one replica](one-groups-throw-halted-all.md), and shown by a test of the log. No release had it.

**Cause.** Segments go oldest first, and a stopped replica never saves its entries. They could be carried forward only in one batch, since writing an entry again discards all later ones. So a replica with more than the heap could spare kept every later segment, until the disk was full.

**Fix.** From level 2 they are carried in parts of 1 MiB, as *copy* records that count for nothing. One *copied* record then puts them in place of the old ones, so a crash leaves either set whole. That happens only when the log is past its hard cap and twice the size of those entries, or the copies would be carried without end.

| weighed by argument | why not |
|---|---|
| Stream one large batch, with no new record | Start-up reads a batch whole, and all groups' syncs would wait for it |
| Drop the replica and copy the group again | A throw that stops every replica leaves nothing to copy |
| Trim the segments behind the pinned ones | A missing segment is how start-up finds damage |

**Cost.** Two kinds of record, which 0.3.0 cannot read. So at level 1 the old limit stays. The entries are written again each time the log has grown by its cap.

**Tests.** In `SharedLogTest`: `aStoppedGroupWithVeryManyUnsavedEntriesDoesNotPinTheLog` and `entriesThatAreCarriedInPartsOutlastAPowerCutAtAnyStep`. The first now has many entries in place of one, and allows the new records.
A real node with a planted throw logged 450 MB on a disk of 500 MiB, through three kills. It used at most 65 MiB, and the stopped group then had all its tasks.
