# No session opened while most disks were slow

Topic: Commands

**Known** since groups [wait for slow disks](cold-start-beside-a-slow-disk.md). With syncs of about 4 s, every opening and every `resolve` got 504, for as long as that lasted.

**Cause.** Each retry took a new place in the order, and timed out as the first had. Only writes were answered from the result of an earlier copy.

**Fix.** While entries take seconds, an opening whose key is remembered, and a `resolve` of a decided operation, are answered behind a barrier too. Ordering them would change nothing, and a barrier needs no disk. No entry's meaning changed.

**What stays.** An opening without a key has no earlier copy to find.

**Tests.** `SlowDiskScenariosTest.aSessionOpensAlthoughEverySyncOutlastsARequest` was expected to fail. `anOperationIsResolvedAlthoughEverySyncOutlastsARequest` is new.
