# A node that missed a split started the child without a vote

Topic: Moves

Found by the simulator, with seed 2009100186.

A node was down across a split, and the parent then moved away from it. One more lost disk left the child, a group of three, waiting for good.

A child's first replica inherits its vote from the parent's replica on that node. It waited for that replica to reach the split, which it never did, and started only when the parent's had been deleted.

The child now starts as soon as the parent's replica has departed, before that is deleted. A parent is also kept while its fork is being written, which could lose the vote in the same way.

`DepartedParentScenariosTest` tells the seed's story. The second case has no test of its own.
