# A throw while the directory worked out a change would have halted its nodes

Topic: Halts and the task board

Found by a model reading the code. No such throw is known.

**Cause.** [A dispatcher's throw](one-groups-throw-halted-all.md) stops one replica, but one in `Editor` halted the node. Commands and sequencers repeat their proposals, so each of the directory's nodes would have halted in turn, with all its groups.

**Fix.** A map is immutable, so such a throw has harmed nothing. `Steward` logs it and answers that proposal as unavailable. A refusal would read better, but a node gives up the revocations that it proposes when it is refused.

The replicated part, `Register`, gets no guard. It only compares versions, and a map that cannot be read is refused before it is ordered.

**Cost.** The command says only that the directory is unavailable. The cause is in that node's log.

**Test.** `StewardTest.aThrowInWorkingOutAChangeFailsOnlyThatChange`.
