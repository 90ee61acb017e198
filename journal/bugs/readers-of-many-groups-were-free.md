# Readers of many groups were charged to nobody

Topic: Overload and memory

Found by a model testing large requests, which also found the second fault below.

## How it showed

Two native connections each sent 60,000 waiting reads of the feed of all zones. A node with 64 groups and 720 MiB ran out of heap. With fewer readers, relayed reads starved.

An enqueue of 1,000 tasks that each waited for 15 others was taken over HTTP, and refused by the native port.

## Cause

A request for one zone is charged as the router takes it. A page of the feed kept state for every group, was charged nowhere, and asked a group that had refused it again every 250 ms.

A request's size was reckoned in three places, and none knew of `after`.

## Fix

`NodeBackend.submit` charges every request that asks many groups to `GatheringRoom`: by its groups, by those that must be relayed, and by its cursor. Such a request now always gets a reply, which frees its room, even if its caller has left.
Those that wait have a share of their own, and no prefix can take all of one. The late answers that a page leaves behind are charged too.

`Requests` reckons a request's heap and its work, with its `after`. The native port bounds a frame by the same weights.

Each HTTP path checked its own permission, so a new one was open to any token. An `Endpoint` now cannot be made without saying what it needs.

## Cost

Readers beyond the share get `overloaded`. By arithmetic, a node with 2 GiB that has replicas of all 64 groups holds about 750 waiting readers of all zones, or 4,500 of a site with 8 groups.

## Tests

`NodeTest.readersOfAllZonesThatFindNoRoomAreRefusedUntilOthersLeave` and `LargestRequestsTest`.
