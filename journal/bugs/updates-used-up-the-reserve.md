# Bulk updates on full disks stopped the cluster

Topic: Full disks

Found by a model checking clients' records against the promises, on real nodes.

**How it showed.** Tasks filled three disks until enqueues got `disk_full`. Five changes of the backlog's priority then used the disks up. Claims, cancels and at times reads failed, and shortening `keep_events` did not always revive the nodes.

**Cause.** An update counted only as index pages, which merges free. But it leaves an event for each task, and can be repeated without bringing any nearer to its end. So it took [the room for finishing them](a-drain-used-up-the-reserve.md).

**Fix.** An update is refused where a large result is. One with `where` must also leave room for an event on every task for each running update that may have the same tasks, since nothing stops those. Pausing jobs instead would have held up the claims that wait for them.

On disks of 80, 100 and 400 MiB, the second or third update now got 429, and all tasks were then completed.

A model testing this found that a node with a larger disk still admitted them. Heartbeats do not tell it how much of the others' room for finishing is left, so it refuses updates whenever a majority needs a low disk (`norTheRoomOfSmallerDisksElsewhere`).

**What stays.** Each failed attempt leaves events too. After ten lapsed leases for every task of a full disk of 128 MiB, claims of 1,000 were refused, while single claims, reads and a recall worked.
Nothing tells a claim that will fail from one that drains the disk, and refusing requeues would strand the same tasks as held. Room for all 25 attempts would take most of a disk, and a `release` begins them anew.

**Cost.** On a full disk, updates get `overloaded` sooner. Many at once of the same tasks can get it on a roomier disk too, until the first have ended. At first all of a group's jobs counted, and a model testing that saw 21 of 30 different waves refused on a nearly empty disk. No level is needed.

**Tests.** `DiskGateTest.updatesMayNotUseTheRoomForFinishingTasks`, and the three after it. The last is expected to fail.

A model testing this saw that the node with the larger disk also refuses an update of one task, which the low nodes still take. That was left, since many single updates would use the others' room up as one in bulk does.
