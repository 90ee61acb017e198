# Importing a second owner's tasks changed their locks

Topic: Backups, founding and recovery

Found by a model testing [the files that a second owner writes](tasks-of-a-second-owner.md).

**How it showed.** Tasks with the locks `N/A` and `NULL` came back without a lock, and `P 1 ` became `P 1`. So two of them could be held at once. The id `null`, or the locks `p1` and `P1`, had the whole file refused.

**Cause.** `import` mends and doubts names, because people and spreadsheets write its files. These names come from the cluster, which compares them exactly.

**Fix.** Each saved line has `"literal": true`, and `import` takes the names of such a line as they are. The mark is on the line, since operators filter and join these files. An option would have been forgotten.

**Cost.** One more field in the format.

**Tests.** `ImportReadingTest.theNamesOfLiteralLinesAreNeitherMendedNorRefused`. In `ForgetfulDirectoryTest`, the second owner's task now has the lock `N/A`.
