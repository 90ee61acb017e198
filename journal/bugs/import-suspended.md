# An import that is suspended, edited and run again

Topic: Import

Found by a model testing the operator's commands. After Ctrl-Z, an edit and a second run, 300,001 rows made 305,001 tasks, with exit 0.

A running import locks [its mark](import-edited-meanwhile.md), so that files which are imported side by side may share rows, and a locked mark was not read at all.
A suspended process keeps its locks. Now only a locked mark's rows are passed over, and its path still refuses other contents.
`InterruptedImportTest.anEditOfAFileWhoseImportIsSuspendedIsRefused` shows it.

The cost: a job that overwrites one file and imports it again, while the last import of it still runs, must give a `--label`.

An edit from another path or standard input is known only by its rows. Dropping the lock would refuse imports side by side, by their timing. So the mark holds its process's id, and
counts as interrupted while `/proc` shows that process as stopped. `anEditedCopyOfAFileWhoseImportIsSuspendedIsRefused` shows it. A copy that is imported while the first really runs is
a second file, as it is after the first has finished.
