# A drained node on a wrong data path took groups' only copies

Topic: Old, damaged and misplaced disks

Found by a model testing the operator's tools, after [the first fix](moves-to-a-wrong-path.md).

**How it showed.** With one replica, a drained node was started without its disk, and undrained. Back on the right path, 4 of 8 groups waited.

**Cause.** Only missing data of present seats held arrivals back, and a drained node has no seat.

**Fix.** With one replica, a node without a seat takes no group while no group has admitted its disk and the `synced` beside `node.toml` names
another. Its log, `status` and `cluster wait` say why. `founded.toml` would not do as the sign: a newcomer writes it before it is admitted, so a
restart during its first copy would bar it for good. That `synced` now names its node, or a replacement that is installed over the old files would be barred too.

**Cost.** A new disk looks the same, so such a node comes back through `cluster replace`, under a new name.

**Without that file.** A node whose own directory was installed anew, or is read-only, has no `synced`. A first node needs none: `node.toml` shows that it
began with groups, and those could only have been copied from it. An added node's files are those of one that has never started.
So from level 2 the map marks a node that is drained of only copies, as `emptied`.

**Tests.** In `ChangingClusterTest`, `aDrainedNodeOnAnotherDiskTakesNoOnlyCopyAndSaysHowToGoOn`, `aDrainedFirstNodeThatWasInstalledAnewTakesNoOnlyCopyOnAWrongPath`,
and its twin for an added node.
