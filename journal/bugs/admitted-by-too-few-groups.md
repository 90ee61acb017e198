# A wrong data path could displace groups that it had never heard of

Topic: Old, damaged and misplaced disks

Found by reading the code.

A node on an empty path starts from the map beside its `node.toml`, which may be outdated. Once the groups of that map had admitted it, the witness said that all had.
Back on the right path, the real disk was then set aside, though further groups might be waiting for it.

The witness now keeps a digest of the groups that it speaks of. A returning disk is set aside only if it holds just those. Otherwise it starts unproven, as after a reboot.
The cost is that this also happens if groups have moved to or from the node meanwhile.

`StartupTest.aDiskIsKeptIfTheOtherNeverHeardOfOneOfItsGroups` shows it.
