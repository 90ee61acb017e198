# A sector that always fails to read

Topic: Old, damaged and misplaced disks

Suspected by a model reading the code, and then tried on real nodes, with a library that failed each read of one place in a blob file or a log segment.

**How it showed.** The node exited with 1 at each start. The others served every task, and it was rebuilt once it started on an empty disk. For the log, all that it said was "Input/output error".

**Fix.** The message names the file, and the manual says what to do. It costs nothing.

The node still does not set its data aside by itself. A network volume that is away for a while gives the same error, on all its nodes at once. They would all start blank, and their groups would need an operator. And a disk with a bad sector should be replaced, not filled again.

**Test.** `FailedReadTest`.
