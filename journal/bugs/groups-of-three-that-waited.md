# Groups of three that waited for ever

Topic: Moves

The manual gave two of these as limits, and a seed of the simulator found the third (see founding.md).

## A power cut while one replica had no room

A replica that had given its group up came back blank. With all three running, the full-roster flush was allowed, but its view was stable only when all
three held it, and the blank one had no room for the group.

The flush already rests on the two seated disks alone, so their word now makes its view stable, as it would any entry. A blank replica's word could not
stand in for either: its node may be on a wrong data path, and go back to a disk that still votes in the old roster. The same change lets a group of five with two empty disks serve
after a reboot while those are rebuilt. `WithdrawalFromThreeScenariosTest.thePowerMayFailWhileAReplicaHasNoRoomToComeBack` shows it.

## A wrong path, and then a lost disk

The sequencer had ordered the admission of a node's wrong directory, and that view never became stable. The node went back to its real disk, and
another lost its own. The flush counted disks against the last roster, found one of three, and waited, though only one disk was lost.

The group still waits, for the wrong directory or `viewq recover`. Counting the real disk was tried, and then counting it only while its witness vouches for it. Both [lost acknowledged claims](displaced-disk-counted.md).
So the simulator's seeds harm no disk until nodes that are back on their real ones are ready.

`WrongPathScenariosTest.suchAnAdmissionDoesNotCostTheGroupTheDiskThatItCouldLose` is expected to fail.

## The leaver and then the newcomer die

Between `SEATED` and `RELEASED` the roster has four seats, and two are no majority. So with the leaver dead, the newcomer's death stopped two replicas that were a majority of both the old roster and the new.

Now the `SEATED` view is stable once a majority of the roster before it holds it. That is enough, since a flush needs two of the three old seats or three of the four, and either meets those two.
The entries after it still need three of four, or the release. A leaver that does not answer is first removed from the view, so the two that stay are also a majority of the members, and can release it alone.
`MoveOfThreeScenariosTest.theOtherTwoGoOn` shows it. The same holds for three replicas that stay in a group of five.

| weighed by argument | why not |
|---|---|
| Break the tie for the pair that stays | The pair must be stored in each view, since a new wish can change who stays. And two of four members would be a majority of the previous view. |
| Release a silent leaver first | If it was only cut off, one lost disk in that step would need an operator. |
| One view that needs both rosters | Every flush would count twice, in every move. |

What stays: the leaver is still a member when the seat is added, and both it and the newcomer die before the release.
Two of a view's four members are then left, and the product promises that nothing goes on without a majority of the previous view. A tie-break would weaken that promise.
Removing every leaver from the view first would keep it, but then a single failure would stop a healthy move. A third failure in that step, of the sequencer, also stops the group, since a flush needs three of the four.
Nothing is lost, and the group goes on when either node is back, or after `viewq recover`. `theOtherTwoGoOnIfBothDieAtOnce` is expected to fail.

One more way was built later, and not kept. `SEATED` left the newcomer out of the members, and `RELEASED` swapped it for the leaver, so that no view had four. That test then passed.
But it cannot help if the leaver is the sequencer, since a flush needs three of the four seats. It also ends the rule that a view changes one replica, and two stories of this step no longer reached their situations.
That is much risk for a wait that takes two deaths, in a group of three, within two round trips.

## Cost

A move whose leaver has just died waits up to 8 seconds, for its removal from the view. No format changed.
