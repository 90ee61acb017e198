# The Java client failed calls that had a good token

Topic: The Java client

Found by a model testing the clients.

## How it showed

After a token had once expired and been replaced, any short silence failed calls with "The token expired". One bad certificate did the same beside a node that was slow for a second,
and at once if all nodes shared one name.

## Cause

A link's refusal was cleared only by an answer on that link, which was never dialled again. A silence of one hedge delay counted as a node's death. A name counted as one node.

## Fix

Any node's acceptance clears all refusals, and a call fails only after one that came since it began. A silent node counts as down once the refusals have lasted for 10 s of the call. A name refuses once each address has had
a turn and half have refused, and it takes six refusals in all, since a balancer shows no addresses.

The opposite fault was there too, by reading: behind a balancer the unreachable replicas outvoted the one address that refused, and a bad token was tried for ever. They now have no say.

## Cost

A bad token fails its first call after about half a second, and later ones after up to 2 s. With silent nodes it takes 10 s, or the call's deadline.

## Test

`RejectionTest`.

**Later.** A call that began within the millisecond of the last refusal still took that for its own, which a loaded machine showed once. A rejection now counts for a call only if its connection was opened after the call began,
by the calls' numbers and not by the clock. Test: `RejectionTest.norOneThatBeginsTheMomentAfterIt`.
