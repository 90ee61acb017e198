# A copy of a node was admitted beside the original

Topic: Old, damaged and misplaced disks

Found by a model that tried operators' mistakes on real processes.

**How it showed.** A node's directory and disk were copied to another machine and started there. Its peers took each call from either
process for a restart, and the groups changed their views hundreds of times.

**Cause.** A new connection always replaced the old one, whichever process it came from.

**Fix.** The process whose heartbeat link lives is the node, for links of all five purposes (`Incumbents`). A hello from another
process is refused, and logged. Links that a rival opened before are closed.

A second model then restarted a peer, and the copy was the first to call it. So an incumbent that is not where the node's name leads gives way to a rival that is.
Where addresses are translated, neither may seem to be there, and the first caller stays.

**Cost.** A node that restarts within a second of a death that sent no reset waits for the rest of that second.
If the original is silent for a second, the copy can take its place, just as a restart from an old disk would.

**Test.** `MeshTest.aCopyOfANodeIsRefusedForAsLongAsTheOriginalLives` and `NamedPeersTest.aCopyThatCalledFirstGivesWayToTheOriginal`.
