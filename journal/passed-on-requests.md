# Requests that are passed on

The first was found by a model testing overload, and the others by reading the code. The tests are in `RouterTest`.

| how it showed | cause | fix | test |
|---|---|---|---|
| 20,000 robots that waited through a node without a replica got every other request there refused | Waiting claims and all else had one budget | They have a `WaitingRoom` of their own, in which a zone holds at most seven times what is free | `oneZonesWaitingClaimsKeepOutNeitherOtherRequestsNorAnotherZones` |
| A large request on a slow link lost that link after a second | The receiving end rested, and sent no sign of life, until a whole frame had come | A part of a frame ends the rest. A resting link stays open while its peer still waits | `aLargeRequestAndItsLargeReplyGetThroughASlowLink` |
| A large request or reply on a slow link always got 504 | It had 4.6 s, whatever its size | The clock stops while the link carries bulk for it or ahead of it | The same |
| After a lost copy, `session_expired` reached the client as if nothing had been applied | Only refusals that ask for a retry were turned into `outcome_unknown` | Every failure without a position is | `afterALostCopyOnlyAResultIsFinal` |

No least bandwidth had to be chosen for the stopped clock. A link that is silent for a second is closed, and the other node
[answers in time](blocked-apply-thread.md) whatever has reached it.

## Cost

Another 1/32 of the heap may hold waiting claims. A small request behind a large one on a slow link is answered late instead of with 504.
