# Images undid confirmed work though the third node was up

Topic: Old, damaged and misplaced disks

A model that tested [the exposure of images](two-images-undid-confirmed-work.md) lost a task in the first two ways, on real nodes. The third was known from that fix.

| how it showed | cause | fix |
|---|---|---|
| The third node reached only one image for over 2 s | That image was exposed and blank, but led a full-roster flush, which counted the other. A wiped disk did the same beside one image | Only a replica whose disk such a flush relies on may lead it |
| The group had been recovered, and the third node had joined since the images | A witness without a seat in the *image's* last view passed for one from before the recovery | Its next probe decides. If its log is of the recovered era, it has joined since (`ImageWitnesses`) |
| The images were taken soon after an earlier exposure | The node ignored all counts up to the one that had exposed it, and had not yet passed that | It ignores only those of processes from before that exposure |

## Why these fixes

**The leader.** Evidence travels only from the witness to the image. Passing it on through other nodes needs a new message, and 0.5.0 would not relay it. But the leader of a full-roster flush is in contact with every replica. In a group of three that flush relies on two disks, so whichever of them leads has met the other.
The rule first forbade only exposed images to lead. That needed a new durable mark, and missed the wiped disk.

**The lineage.** A milestone has no room for a new field, and peers only hand it back. So the note of an exposure names the exposed process, and each later process takes half of that number into its own. A count whose process shows this is from after the exposure.
Making the count leap had been rejected, since the leap would have to be durable first.

## Cost

After a power cut with a lost disk, a group of three waits while only the empty node can reach both others. It used to serve.

## What no rule can close

- In a group of five, a flush can be led by a sound disk that was away, and count an image that is cut off from every node which saw it later. Those nodes then see what a plain power cut would show them.
- In a recovered group, a witness with no log of that era cannot be told from one that the recovery left behind, whose word must not count. That includes every neighbour outside the group.

One gap is only unfixed: an undecided witness is kept in memory, so its word is lost if the image restarts between that witness's heartbeat and its first probe.

**Tests.** In `RestoredMachineScenariosTest`: `twoImagesWithoutMemoryAreExposedByTheThirdAfterAPowerCut` with a cut of 10 s, which replaces the expected failure, `anEmptyDiskDoesNotJoinAnImageToTheThirdThatWouldExposeIt` and `twoImagesOfARecoveredGroupAreExposedByTheThirdThatHasJoinedSince`. And `FailureDetectorTest.anImageFromAfterAnExposureIsExposedBeforeItHasPassedTheFormerCount`. All failed before. The planted bug `image-counts-as-intact` moved with its code.
