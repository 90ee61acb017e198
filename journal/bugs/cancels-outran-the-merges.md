# Cancels used up a full disk's reserve

Topic: Full disks

Found by a model testing the storage.

## How it showed

One node on 400 MiB, or on 1 GiB, was filled with tasks that had names of 200 bytes. Clients then cancelled them in random order. Within about 20,000 cancels
no space was left, and every write got `overloaded`, also after a restart. Leases that ran out by the thousand took the free space to 0 too. Nothing was lost.

## Cause

The same as in [claims-outran-the-merges.md](claims-outran-the-merges.md), whose fix held back only claims. Any change to a task can write index pages of its own,
and their former versions stay until a merge. Cancels counted as a few hundred bytes, and went on down to 1/24 of the reserve, where no merge fits.

## Fix

- A cancel, update or release waits for the merges, [at the same room](cancels-starved-claims.md) as claims do. In flight it reserves 64 KiB for its pages.
- The limit on that room was 128 MiB, less than level 0 of a larger disk can hold. It is now 256 MiB or half of the reserve, and still at most the reserve.
- A group writes back once its changed rows take 1/64 of the room. The room does not count them, and all groups could hand over 32 MiB each at one checkpoint.

## Cost

On a full disk, those writes go at the pace of the merges: 3,000 such cancels took 5 to 7 s instead of 3 s, on a loaded machine.
A large disk with under half of its reserve left can now wait for a merge, which may take minutes. With under 2 GiB of room, groups write back sooner.

Holders' commands and the ending of leases [must not wait](leases-waited-for-merges.md). A flood of lapsed leases is [only slowed](requeues-outran-the-merges.md).

## Tests

In `DiskGateTest`: `everyChangeToATaskButItsHoldersWaitsForRoomForItsPages`, `onlyAsManyCancelsAreInFlightAsCouldAllHavePagesOfTheirOwn`
and `changesThatTheRoomDoesNotCountAreWrittenBackEarly`.
`ReserveTest.changesToTasksLeaveRoomForMergesAndStopWithClaims`.
