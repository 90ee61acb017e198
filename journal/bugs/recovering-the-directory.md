# A recovered directory could lose revocations, and use a version twice

Topic: Backups, founding and recovery

Found by reading the code.

**How it showed.** After `viewq cluster recover`, the next version of the map was made from whatever the recovering node had.
A newer map on a node that had yet to call was passed over, with its revocations. A node that was down could return with another
map of the same version, which nothing reconciled, or with a higher one, which undid all changes made since the recovery.

**Cause.** Versions were only counted, and a recovery may have lost the count. And the higher version replaced the lower whole.

**Fix.** It is in the nodes, so it also holds for `viewq recover`.

- A recovery begins a new era of the directory group. Before a replica makes or judges anything in it, it compares maps with every
  node, and waits up to 4 s for those that do not answer (`Canvass`).
- The first version of an era is the era times 1,000. Eras are dated, so no version is used twice, and the recovered history outranks the lost one.
  The leap waits for a change. Until then, a node that returns with a newer map still supplies it.
- A revocation is for good. A node that takes a map without one that it knows goes on refusing the token, proposes the revocation
  again, and keeps its older map on disk until that is made.

A change of nodes that only absent disks knew is still lost if the map changes before they return. That is what a recovery consents to.

**Cost.** The first change after a recovery may wait 4 s. Versions then have thirteen digits.

**Tests.** `ChangingClusterTest.aRecoveredDirectoryKeepsTheRevocationsOfEveryNodeAndUsesNoVersionTwice` and
`MapCacheTest.aRevocationThatANewerMapLacksStaysOnTheDiskUntilAMapHasItAgain`.
