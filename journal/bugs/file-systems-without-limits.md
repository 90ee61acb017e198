# A file system without limits counted as full

Topic: Full disks

CephFS reports all bits set for its free inodes. The node read that unsigned count as −1, found fewer than 16 inodes free, and refused all work.

The kind is wider than that one field. A FUSE driver without `statfs` reports zeros for everything, and some object-store mounts report sizes that
overflow a `long`, or that overflow when the node doubles them. The JDK's `FileStore` passes zeros and negative counts on.

So `Space` now reads all five counts from one `statvfs`, as unsigned numbers, and every part of the storage asks it. A total of 0 means that nothing is counted, and
anything above 1 PiB is taken as 1 PiB. On such a file system the reserve guards nothing, and a refused write waits as on any full disk.

`SpaceTest` has each form. A whole node was run with CephFS's answer injected by `strace`; none was run on a real CephFS.
