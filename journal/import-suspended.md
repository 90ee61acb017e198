# An import that is suspended, edited and run again

Found by a model testing the operator's commands. After Ctrl-Z, an edit and a second run, 300,001 rows made 305,001 tasks, with exit 0.

A running import locks [its mark](import-edited-meanwhile.md), so that files which are imported side by side may share rows, and a locked mark was not read at all.
A suspended process keeps its locks. Now only a locked mark's rows are passed over, and its path still refuses other contents.
`InterruptedImportTest.anEditOfAFileWhoseImportIsSuspendedIsRefused` shows it.

The cost: a job that overwrites one file and imports it again, while the last import of it still runs, must give a `--label`.

An edit that comes from another path or standard input while the first run is suspended stays open, with an expected failure. It looks the same as a second file
with some equal rows. Dropping the lock would close it, but imports side by side would then be refused or not by their timing.
