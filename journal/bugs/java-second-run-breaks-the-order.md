# A second run broke a session's order

Topic: The Java client

Found by a model testing the clients.

## How it showed

A cancel overtook the enqueue of its task, which stayed ready. It took an operation between the two that was run again, or one whose ID had been taken early.

## Cause

A copy names only its predecessor, which is enough only if none is decided ahead of its turn. A second run joined the line though it might be decided already. And the guard against
an early `resolve` compared numbers with the line's two ends, though they need not rise along it.

## Fix

A second run is sent only from the head of the line, so whatever names it has nothing else to wait for. The guard asks whether that very number stands behind the head.

## Cost

A second run waits for the operations that were started before it.

## Test

`SessionOrderTest`: `nothingRidesOnASecondRunPastAnUndecidedOperation` and `anIdThatWasTakenEarlyLetsNoResolveOutOfTurn`.
