# A stale witness made nodes set their newest data aside

Topic: Old, damaged and misplaced disks

Found by a model testing the storage.

## How it showed

The nodes ran once in containers without the host's `/dev/shm`, and then with it again. All of them started blank: "the node has since run as another incarnation".

## Cause

Start ids are random, so a witness that named any other start of the same disk was taken to be later than the disk. Likewise a witness that named another disk,
though that may have been replaced while the node used another witness.

## Fix

A witness counts against a disk only where it is ahead of it (`Evidence`). Batch numbers go on from start to start, and each start adds one. So for the same disk
they tell which is later, also with a witness that an earlier release left. For another disk they cannot, and the wall clock decides: a disk that has synced
since the witness was last sworn is not the old one. A stale witness proves nothing either, so the node starts unproven, as after a reboot.

## Cost

The witness has two more words, which earlier releases ignore. If the wall clock is set back, a replaced disk that returns may start unproven instead of blank, as it does after a reboot.

## Test

`StartupTest`: `aWitnessThatHasMissedARunIsOnlyStale` and `aWitnessThatHasMissedTheChangeOfADiskIsOnlyStale`. `anImageFromBeforeARebootIsBlank` shows that an old image is still found out.
