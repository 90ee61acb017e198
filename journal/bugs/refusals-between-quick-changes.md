# Groups of one refuse a few requests when cluster changes come in quick succession

Topic: Moves

Found by a model testing moves. It is open.

**How it shows.** With one replica, nodes are drained and undrained 0.05 to 0.9 s apart. In three runs on a busy machine, 7 of 40,000 requests got `no_quorum`, after 0.4 to 1.1 s.
The answer is true: nothing was applied, and the request may be sent again.

**Likely cause.** A request follows a group of one only if the map showed the move when the request came, and follows only that move (`Router.begin`).
With such changes a group can move twice in a second. No refusal on real nodes has been traced to this.

**Not tried.** Deciding at each refusal whether the group has changed hands. That touches the rules for when a write may be sent again.

**Test.** `RouterTest.aRequestFollowsAGroupOfOneThatMovesWhileItIsOnItsWay` is expected to fail.
