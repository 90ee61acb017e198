# An opening names the session that it replaces

Topic: Exactly once

This closes [the opening in a short pause](../bugs/opening-in-a-short-pause.md) and [the one just after another](../bugs/opening-just-after-another.md).

## Problem

Only time ordered two openings of one worker. One that its client had given up could end the session that the client opened next: when a proxy
delivered it late, or when it waited out a pause of 170 ms in a node's socket. Four fixes had each dated one more place in which a request can wait.
No date helps outside the cluster, where a late opening is, byte for byte, a rebooted device's.

## Options

| option | why not |
|---|---|
| A counter or a timestamp from the device | A device that is reinstalled, or whose clock is wrong, could never open a session again. |
| A ticket made from `position` | Positions can repeat after a recovery. Session numbers cannot. |
| Supersede at a session's first use | `held` would be wrong, and a replaced robot would not be fenced. |
| Read the worker, then swap | Two round trips for every opening, and the read carries all that the worker holds. |
| Remember the last generation in the client | A process opens again after `session_superseded` or `session_expired`, and then its memory is wrong. |
| Refuse a mismatch from the replica's own state, unordered | A lagging replica would refuse a known key. Behind a barrier it is right, but saves only an entry of about 100 bytes, and adds a place for calls to wait. |
| Guess 0, and send again with what the refusal says | Chosen. |

A new worker takes one round trip and one entry, as before. A worker that has a session takes two of each, on one connection. That is the least for a device without memory:
it must show something that it learned after its earlier openings were given up. Through a node that passes it on, each trip saves the one that dated it on the relay link.

An expired session counts as none by its time, and not by its rows, which replicas sweep at different moments. The Java client names a generation only if the map says that the nodes
know the field, since those of 0.2.0 refuse what they do not know. Over HTTP they pass over the header.

## Bare openings

Programs that send no generation keep the rule by time, with two changes.

- A request is dated when its bytes are read, and not when it is decoded. One that was pipelined behind a slow one, or waited for its token's check, used to pass for new.
  The wait of a claim ahead of it is excused, or a write behind a long poll would always be refused.
- For a bare opening the node asks the kernel (`TCP_INFO`). The plan had been to read the socket once more, to find a hang-up. The connection's state tells that at once, also behind unread bytes,
  and the same call gives the time since the last byte arrived. That sees through pauses of any length, with no threshold.

A follower stood still for 170 ms. The device waited 100 ms there, and then opened a session elsewhere. Newer sessions that were ended, of 40:

| the first opening | 0.2.0 | now |
|---|---|---|
| Bare, on a connection that was left open | 40 | 0 |
| Bare, and the device hung up | 0 | 0 |
| With `Viewq-Replaces`, left open | 40 | 0 |

The first row is the kernel's date alone. In the second, 0.2.0 loses a race only now and then: 1 of 120 in another run. `AwakeningTest` forces it.
The kernel's date is that of the connection's last byte, so a ping behind a native opening hides it, and it cannot replace `Unread`.

## The checker

`LateCopyChecker` allowed 4.5 s, excused every flush, and objected only if a late write had passed another. It now holds the moment at which a write's entry was first logged
against the manual's 4 s, by true time. I expected seeds to fail, since a flush can lose group time. None of 2,000 did: a copy expires after 3.9 s, and the rest covered the loss.
With nodes over 100 ms apart it need not, so the manual now says whose seconds they are.

`OpeningChecker` dates an opening that names a generation by the moment at which its client chose that. The planted bug `opening-replaces-any-generation` fails at seed 2.
