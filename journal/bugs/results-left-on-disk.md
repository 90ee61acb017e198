# Expired results stayed on a quiet disk

Topic: Full disks

Found by reading the code.

Results should leave the disk about 40 seconds after their window. `Reclaimer` compacted them at once only if they took more than one compaction's worth, which is up to 1 GiB.
Fewer waited five minutes, and up to an hour if none was large enough for a blob file.

It now compacts them whenever their table has deletions and nothing new, whatever its size. That costs a small compaction of keys every few seconds at most.

`BlobFilesTest.expiredResultsLeaveAQuietDiskWithinSecondsEvenIfTheyAreFew` shows it.
