# A limit above all of the window's floors

Topic: Speed and overload

## Problem

[A burst jammed a group for good](../bugs/burst-jammed-thin-links.md). The `Window` aims at a short queue, but four things let more out: 256 units of assured work, one more for each queued session, 1,024 at each view, and 128 for small requests that pass large ones.
Each has a good reason, since delay need not come from a queue. None yielded when messages landed after their deadlines. Batches had no measured limit at all.

## Options

| option | verdict |
|---|---|
| After a second of late landings, go by the window alone for a minute | A rough patch, which ended the script's jam in about 50 s. It has a mode and three constants, lets the first 2 MB out blindly, and does nothing for batches and large writes. Behind a slow disk it would close the window to 4 units for a minute (by reading) |
| Judge lateness against the quickest recent delay | Not built. In a standing queue the quickest is late too, and a replica that comes later takes another's queue for the path's delay |
| Leave expired messages out of new bundles | Not built. The first megabyte is bundled at once, so it would have saved little, and the group would have to give up its promise to deliver every message |
| **A second limit, in bytes, from the pace of each landing** | Chosen |

## Design

What was in flight as a message left has landed by the time that it does. That is a pace, and `FlightLimit` allows half a second's worth of it. A landing later than 2 s, or 3.25 s on a path that is slow without any queue, lowers the limit to that, and any other can raise it.
So nothing has to tell an outage from a queue: after an outage the next prompt landing opens the limit a hundredfold. While it is in use and nothing is late, it also grows by a quarter in each round trip, which finds out whether the delay is a slow disk's.

Without a recent pace, 128 KiB may go, or about 1,300 claims. Large writes and batches have a limit of their own, which rests at twice that, so that they still delay no small request.
A queued call is refused once it has less time left than the last message took, between 1 and 2 s. Otherwise a full queue would send only calls that are about to expire.

## Results

One run of each, on a busy machine.

| | before | now |
|---|---|---|
| 400 orders of 12 KB, three real nodes at 4 Mbit/s | 1 confirmed in 120 s | All. The script took 52 s with its set-up |
| The same in the simulator, in 60 s | Under 40 | All. So are 200 of 24 KB, and 400 batches of 40 tasks |
| Seeds 462000176 and 461000222 | Failed | Pass |
| Seeds 2462000324 and 2461000178 | Failed at the release, and passed just before this change | Pass |

Seed 4461000331 fails again with the new timing. No operation is undecided: one group logs a timer message every 50 ms for longer than the 15 s in which its replicas and copies must be level at one instant. At the release that was traced to a job with one step an entry.

## Cost

- After five quiet seconds, a burst of over 128 KiB takes one more round trip.
- If messages take over 3.25 s for another reason than a queue, a replica has only about 1 KiB in flight until they land sooner. At first that began at 2 s, which [starved devices behind slow disks](../bugs/flight-limit-starved-slow-disks.md).
- What is in flight when links suddenly narrow is still sent, even if it has expired. That happens once.

## Checks that changed

`ThinLinkScenariosTest`'s two expected failures now assert the right outcome. The planted bug `session-overtakes-its-batch` follows a renamed field.
