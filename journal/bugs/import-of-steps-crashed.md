# An import of steps ended in a stack trace

Topic: Import

**Found by** a model that ran a shift from the command line.

| how it showed | cause | fix | test |
|---|---|---|---|
| With a group down or a token refused, the exit code was 1 | The look-up of `after` caught only "not found" | It exits with 4 or 6, and says that nothing was imported | `ImportFailureTest` |
| 3.75 million steps exhausted a heap of 256 MiB | Every id in `after` was kept as text | `AwaitedIds` keeps a hash and a byte for each | `ImportFailureTest.aMillionAwaitedIdsFitASmallHeap` |
