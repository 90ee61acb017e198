# Groups of three that waited for ever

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

A replica that still is a voter has forgotten nothing, and no other disk of its node has voted: the witness would say so. So the full-roster flush now also counts a voter that
any view since the last stable one seats. `WrongPathScenariosTest.suchAnAdmissionDoesNotCostTheGroupTheDiskThatItCouldLose` shows it.
If that node has also rebooted, nothing shows that the other directory never voted. The group then has one disk that is known to be current, and waits for `viewq recover`,
so the simulator's seeds still harm no disk at that moment.

## The leaver and then the newcomer die

This one stays. Between `SEATED` and `RELEASED` the roster has four seats, and two are no majority. The two that are left cannot tell whether the others are dead or cut off.
Of two pairs that split the four, at most one may go on, and releasing the leaver first only moves the gap to a roster of two.
A tie could be broken in favour of the pair that stays. That needs weighted majorities in every count of the protocol, to close a gap of some tens of milliseconds after two failures, and was not attempted.
Nothing is lost, and the group goes on when either node is back, or after `viewq recover`. `MoveOfThreeScenariosTest` shows both, and its `theOtherTwoGoOn` is expected to fail.

## Cost

None in speed or formats.
