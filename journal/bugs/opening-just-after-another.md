# An opening that follows another at once is refused if it is held up

Topic: Leases, sessions and time

Found by a model testing moves of groups of one. It stayed open until [generations](../decisions/openings-in-order.md), and remains only for openings that name none.

**How it showed.** Workers opened a session every 30 ms while their groups moved. Of 14,094 openings, 14 got 503 or 504, saying that another had been opened meanwhile.
In two later runs, at load averages over 100, it was 0 of 9,812 and 4 of 7,979. Those four had each taken 370 to 510 ms.

**Cause.** It is the rule for [late copies](../decisions/late-copies.md). An opening that takes 250 ms or more yields to any session that was opened from 100 ms before it arrived.
A group of one serves nobody while it changes hands, so openings take that long then.

**Why it stays.** The cluster sees the same events when a client has given an opening up while it was on its way to a node, and has opened another elsewhere.
Without the margin that opening would end a live session, whereas this one need only be sent again. Only the client knows the order, and the API does not ask it.
The refusal now says "meanwhile or just before", which is true in both cases.

**Test.** `LateCopiesTest.anOpeningThatIsHeldUpSupersedesOneThatWasAnsweredJustBeforeIt` is expected to fail. `norDoesOneThatWasOnItsWayToTheNodeForAMoment` has the same events, and needs the opposite answer.
