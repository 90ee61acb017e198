# Seeds in which a group waits after many wrong data paths

Topic: Old, damaged and misplaced disks

Found by the simulator, in three of about 180,000 fresh seeds. Nothing was changed. No operation is lost: the group waits for an operator.

| seed | story |
|---|---|
| 5021308, 6054549 | In a group of three, one node goes back from a wrong data path to its real disk, and another loses its data. The wrong directory may have voted, so the disks that are left are too few. |
| 6028416 | In a group of five, three nodes change their data paths together, just after the group has admitted the directories that they leave. That is three lost disks, one more than is promised. |

The first is a known issue, and `WrongPathScenariosTest` has its expected failure. In the second, the simulator draws more faults than the promise covers. Its faults were not narrowed.
