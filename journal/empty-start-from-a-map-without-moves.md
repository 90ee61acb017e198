# A node with a read-only directory started moved groups empty

Found by a model testing the [earlier fix](read-only-node-directory.md).

**How it showed.** A revocation had written `cluster.map`. A node's directory then became read-only, and the node was drained. It lost its data while
the node that had its groups was off, and `viewq recover --start-empty` began those groups on it again. Once the other node was back, both served them.

**Cause.** The guard against an outdated `cluster.map` held only once a group had moved, and it asked that very file whether one had.

**Fix.** It now holds for every map that the directory has published, since any of those may let groups move without being renewed. The node's log says
to fetch a current file as well as to make the directory writable.

**Cost.** A read-only node that has a `cluster.map` starts no group empty, even if none has ever moved.

**Still open.** If the directory is made writable with the old file in it, the guard is gone. The node has then lost its data and could write nowhere
else, and the nodes that know better are off, so it is in the very state of a node whose groups never moved, which must be able to start empty. Only to
hold moves up would tell the two apart, and the build 6ff92d9 let read-only nodes follow them.

**Tests.** In `NodeTest`, `aSeedFromBeforeTheFirstMoveStartsNoGroupEmptyEither`, and `anOutdatedSeedStartsNoGroupEmptyOnceItsDirectoryIsWritable`, which is expected to fail.
