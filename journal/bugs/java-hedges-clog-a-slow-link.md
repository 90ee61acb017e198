# Hedged copies clogged a slow link

Topic: The Java client

Found by a model testing the clients.

## How it showed

At 2 Mbit/s, a claim that the link carries in 15 s took 35 s, and the `extend` after it 148 s.

## Cause

Lateness was judged by the clock alone, while the answer's bytes were arriving. Each copy was answered in full, ahead of all later answers.

## Fix

`Transfers` follows frames of 32 KiB and more in both directions. While one moves, its node is not silent, and nothing that has a copy on that connection is hedged. An upload's end is hidden
in buffers, so the allowance grows with the time that the frame has taken. A request for many tasks gets a millisecond for each. A connection that still carries a large copy of a finished call is dropped.

## Cost

A node that freezes while a large frame is under way is left after a second or more, instead of one hedge delay.

## Test

`FailoverTest.aLargeAnswerThatKeepsArrivingIsNotAskedForAgain`, and `TransfersTest`.
