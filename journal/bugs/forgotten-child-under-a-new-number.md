# A forgotten split's child ran as another group

Topic: Backups, founding and recovery

Found by a model reading the code, and reproduced in the simulator.

**How it showed.** A replica forks when its log says so, and its node's map may lag. If all maps that had the split are then lost, nothing fences that node, and the child stays on its disk. Once the recovered directory gave the number out again, the node started the old child as the new group.
In two of four histories it was deleted as a replica that had left, though it held the last copy of its tasks. In the other two it took part, and lost only because the new group's era was higher. No wrong answer was produced; a new parent that had never been recovered would not have had that advantage.

**Fix.** A child's row names the version of the split that made it. Before a stored child first starts, `ForgottenForks` compares that with the map, and sets the child aside if the number is another's.

| option | why not |
|---|---|
| Fork only once the saved map has the split | A majority of those that hold the entry must fork, or the child can lose its only data |
| Hold the entry back until then | A site that is cut off just then would stall the whole parent |
| Fence the node | A fence is judged by maps, and this node has none with the split |

A parent that goes on from that very node has [a split that no map knows](../decisions/splits-that-no-map-knows.md), so the child is now kept until that is settled.

**Test.** `UnrecordedForkScenariosTest`.
