# Requests that are passed on

Topic: Speed and overload

The first was found by a model testing overload, and the others by reading the code. The tests are in `RouterTest`.

| how it showed | cause | fix | test |
|---|---|---|---|
| 20,000 robots that waited through a node without a replica got every other request there refused | Waiting claims and all else had one budget | They have a `WaitingRoom` of their own, in which a zone holds at most seven times what is free | `oneZonesWaitingClaimsKeepOutNeitherOtherRequestsNorAnotherZones` |
| A large request on a slow link lost that link after a second | The receiving end rested, and sent no sign of life, until a whole frame had come | A part of a frame ends the rest. A resting link stays open while its peer still waits | `aLargeRequestAndItsLargeReplyGetThroughASlowLink` |
| A large request or reply on a slow link always got 504 | It had 4.6 s, whatever its size | The clock stops while the link carries bulk for it or ahead of it | The same |
| After a lost copy, `session_expired` reached the client as if nothing had been applied | Only refusals that ask for a retry were turned into `outcome_unknown` | Every failure without a position is | `afterALostCopyOnlyAResultIsFinal` |

No least bandwidth had to be chosen for the stopped clock. A link that is silent for a second is closed, and the other node
[answers in time](../bugs/blocked-apply-thread.md) whatever has reached it.

## A node that is only doubted

After [early takeover](early-takeover.md) a group had a new sequencer in tens of milliseconds, but a request that had been passed to the old one waited for the suspicion, at 200. If its link was still being dialled, it waited for that to fail.
In its first round a request now passes over doubted nodes, and is taken back from one within the router's 20 ms sweep. Closing the link, as a suspicion does, would have been less code, but a doubt is often wrong, and would then cost a handshake and every large transfer.
The second round ignores doubts, so a request comes to rest even if all replicas are doubted. Only `RouterTest` shows this: with five nodes the bench passes next to nothing on.

## Cost

Another 1/32 of the heap may hold waiting claims. A small request behind a large one on a slow link is answered late instead of with 504.
