# Two recoveries from one map give out the same numbers

Topic: Backups, founding and recovery

Found by the model that [made recoveries skip numbers](forgotten-site-kept-out.md). It is not fixed.

**How it shows.** The directory is recovered, and a site is added. A second recovery begins from the same old map, and a zone is then moved. The new group has a number of the site's, so the site is never learned back, and its zones keep two owners. At level 1, one recovery is enough.

## No choice of numbers closes it

The second recovery has the same disks and files as the first, and differs only in the time. There are 4,096 numbers, so any rule picks the same one at some two times.

At level 1 there is no choice at all. The map must be one that 0.3.0 reads, which has no gaps, and a node of 0.3.0 may be the one that gives the number out. The site's nodes may run 0.3.0 too, and then keep their own map, whatever this release tells them.

## What was tried

A build skipped up to 254 further numbers, by the second of the recovery. A site of 8 groups and a zone that had moved there were forgotten, and that zone was moved again after a second recovery at each of the 255 offsets.
The site stayed out at 8 of them, and its moved zone at 185, since a group's splits must be in the same order by number as by age. That only makes the bug harder to see, and uses up numbers faster, so it was dropped.

| considered | why not |
|---|---|
| Numbers that hold the recovery's era | That would close it at level 2. But the map is a list by number, routing uses arrays, and 0.3.0's commands read that list. It needs a new format |
| Have a site that is kept out set its tasks aside, as a replaced one does | That would leave one owner at level 2. But it stops a working warehouse for good, even if the second owner has never had a task |

**Test.** `RelearningTest.aSecondRecoveryFromTheSameMapKeepsNoSiteOut`, which is expected to fail.
