# An opening that was given up within 100 ms ended the next session

Topic: Leases, sessions and time

A model saw it once in 60 tries, at a load of 130. A follower was stopped for 170 ms. A device waited 100 ms there for an opening without `Viewq-Replaces`, and opened a session elsewhere. The first opening then ended that session.

**Cause.** A starved process runs on for a moment after SIGSTOP. So the node had read the opening, found its caller present, and sent it on, before it stood still.
An opening that is ordered within 250 ms yielded only to a session from over 100 ms after its own arrival. That margin for the clocks was as long as the device's patience.
Also, a request's age passes from step to step as a duration, so a pause between two steps was lost.

**Fix.** From level 2 the margin is 25 ms. A follower's clock is behind by the time that the sequencer's word takes, but the answer to an earlier opening needs that time too. What remains is the kernel's tick, and a change of the clock that the dispatcher has not heard of, now 10 ms instead of 40.
At either level, a bare opening also carries the time of its arrival (`Caller.arrivedMillis`).

Newer sessions that were ended, on three nodes. A starved follower shared one core with 12 busy loops.

| the follower is stopped | the device waits | before | after |
|---|---|---|---|
| Up to 1.2 ms after the request | 100 ms | 1 of 80 | 0 of 80 |
| The same | 50 ms | 7 of 60 | 0 of 60 |
| Just before it, and is starved | 100 ms | 0 of 80 | 0 of 80 |
| The same | 50 ms | 6 of 60 | 0 of 60 |

Letting the node name the generation was rejected. It is exact only for a client that hangs up, and relay links do not pass that on.

**Cost.** Of two bare openings that overlap, the earlier gets 503 if the other overtakes it over 25 ms after its arrival. So can one that follows another at once, if its client reaches its node 25 ms sooner than the sequencer does. None of 900 openings that followed one another was refused, 300 of them beside the starved node.
A client that gives up within 25 ms still needs the header.

**Tests.** `LateCopiesTest.norDoesOneThatWasGivenUpInAShortPause`, `norDoesOneWhoseThreadStoodStillAfterItWasDated`, and `AwakeningTest`.
