# A flood of waiting claims left a large table in each group

Topic: Overload and memory

Found by a model that read every collection of the request path, after [other nodes' claims had filled the heap](waiting-claims-filled-other-heaps.md).

**Cause.** A share of the heap pays for waiting claims while they wait. But the JDK's maps keep their tables when they empty, and each group has its own.
Measured in one dispatcher: 10,000 claims on 32 queues each were charged 76 MB, and left 2.0 MB once all had gone. A client that floods one group after another could so leave a fifth of the heap in 64 groups, and most of it in 256 (computed). No node was seen to halt.

**Fix.** The maps whose keys clients choose are `ShrinkingMap`s, which copy themselves once seven eighths are gone. The same flood now leaves nothing that could be measured.

**What stays.** The queues of calls keep their arrays, at 4 to 8 bytes for each call that was once in them. Such a claim takes 9.9 KB while it waits, and is charged 7.6 KB.

**Test.** `ShrinkingMapTest`. The heap was measured by a throw-away test, since such a measure is too noisy beside others.
