# Overload and handshake stampedes

## Refusing by delay

Admission was bounded by size alone: 65,536 requests a group. A slow group's queue could so outlast the
4 seconds after which a request is answered `outcome_unknown`, and each retry then joined the queue again.

A replica now also refuses while its own messages have been taking over 200 ms for half a second
(`Congestion`). `./viewq bench --scenario overload --duration 12s --devices 2000 --rate 3000`, one run
each on an otherwise idle 32-core machine:

| | capacity found | served, % of it | `outcome_unknown` | p99 of a refusal, s |
|---|---|---|---|---|
| by size | 93,306 | 109 | 56,326 | 4.1 |
| by size and delay | 143,631 | 89 | 26,471 | 3.9 |

That showed no clear gain, and the change was dropped. Then simulator seed 3081520 failed without it: a
group with a 272-byte window and 10 ms syncs had 205 operations undecided two minutes after the last
fault. With it the seed passes, so it is back in. At first it refused every verb alike, which let a bulk load
get claims refused; those now go on until the queue is 2 s long. It does not cure overload. Refusals are still slow, and
devices that back off lose to producers that do not. Where refusals wait has not been profiled.

## Handshakes after a failover

After a failover each Java client at once opened connections to the new sequencer and a new standby,
although it had a working one. With TLS and 17,000 clients that is thousands of handshakes on both ends,
at the worst moment. Such connections now open at a random time in the next 25 seconds.

`./viewq bench --scenario killed --trials 2 --duration 2s` gave longest waits of 5.8 and 2.3 s before, and
3.9 and 3.1 s after, on a machine that was short of CPU in both runs. So the gain is reasoned, not shown,
and the handshakes were not the main cause of those waits.
