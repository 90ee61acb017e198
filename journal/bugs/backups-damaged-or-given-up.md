# A backup could be damaged in transit, or give up too soon

Topic: Backups, founding and recovery

Found by reading the code, and by models testing the operator's tools.

**How it showed.** One flipped bit in the download gave a backup that passed `--check` and could not be restored. And `viewq backup`
failed while groups moved, or when every replica was overloaded for a moment.

**Cause.** Chunks were stored unread, and the sums were made from the stored files. The map was read once, and each replica had one try.

**Fix.** The download checks each chunk's checksum, its place and the last one's mark, and a new checksum of the group's position.
A copy that fails goes to the next replica. When all have failed, it fetches the map again and goes on for 10 s, counted anew whenever the group has
a new replica. `--check` and `restore` look inside the files too, which finds such damage in older backups.

**Cost.** `--check` decompresses the files. A backup of a group without a majority takes 10 s longer to fail.

**Tests.** `DownloadTest` and `BackupTest.aChunkThatWasDamagedBeforeItWasSummedFailsTheCheck`.
