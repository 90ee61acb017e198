# An independent check of 0.5.0's promises

The tester was a model that had written none of the product. It listed the promises from the brief and the manual, and wrote its own load and checker, which share no code with `viewq faults` or the simulator and are not in this repository.

On 797bfcbb5, seven runs recorded 299,743 operations through 53 faults and operators' commands. **No operation was applied twice, and no task had two holders. Nothing acknowledged was lost, except where a promotion or `viewq recover` said that it would be.**
In one run, a recovery that the [assumptions](../../docs/reference/guarantees.md#about-operators) exclude changed 18 outcomes, and readers missed their events. All [finds](#finds) are below.
Fourteen runs on earlier commits add 889,399 operations and 122 faults. The product changed once afterwards, in the standby. On 8ce1505f8, which has that, one run of 32,559 operations passed, with a cut uplink, a promotion, a split and a switch.

## Method

Six nodes ran on one shared machine, with TLS and tokens, either with five replicas, or as two sites of three with a standby. The retry window was one or three minutes.
Each node had ext4 on a FUSE disk with a volatile cache. In six trial cuts, that dropped 25 to 100% of the unsynced bytes and no synced one. Links were cut with nftables, in a private network namespace.

| client | operations |
|---|---|
| Java, with deadlines from 5 ms, and pipelined | 57,267 |
| Java, 240 devices in bursts, at about 1,000 a second | 93,962 |
| Python; its asyncio form | 31,239; 15,037 |
| The manual's HTTP recipe, with only TLS and a token added | 31,024 |
| Single HTTP copies that give up early and `resolve`, bulk loads included | 71,067 |
| The command line | 147 |

Java, Python and asyncio Workers ran beside them. Except in the bursts and on the command line, each operation was afterwards looked up or resolved, and the stored result compared with what the client had said.

The checker replays each zone in the order of positions against a model of the manual. It works out each operation's answer and events, and compares both. Any other event must be due by a rule, such as a lapsed lease or a dependant's turn. Each read is compared with the model at its position.

The faults were kills, pauses, cuts, lost answers, resets, wiped and nearly full disks, and power cuts of one node, a majority or all. In two, the nodes that lagged came back first.
Moves, splits, a switch, a backup, an import and the upgrade from 0.4.0 each met a fault. There were five promotions: after a cut, after a power cut of both sites, during a switch, during a split, and one that was undone.
One run had 100,000 tasks in a queue, and heaps of 200 MB on half the nodes. Only on earlier commits were there lossy, one-way and partial cuts, and drains.

## The promises

The numbers are those of the [guarantees](../../docs/reference/guarantees.md), and the counts are of 797bfcbb5.

| promise | what was checked | how often |
|---|---|---|
| 1, 6, 7: exactly once, and durable | Each acknowledged operation has its events in the final feed, and each event has a cause | 1,034,683 events |
| A client learns what happened | Unknown outcomes, resolved as done or aborted. No later copy of an aborted one is applied | 13,168 done, 7,574 aborted |
| 2: safe retries | The same answer at any node, also across protocols; 422 for another body; 410 after the window | 18,628 retries, 939 of them refused as late |
| 3, 4: one order, no going back | Positions follow real time, and reads equal the model. Listings have each unchanged task once | 46,010 reads, 3,435 listings |
| 5: one primary | No answer while no side has a majority. A Java session's pipelined operations keep their order | 6 operations; 826 pipelines |
| 8: one holder, capacities | Each claim, against the holders and capacities of its locks. Tokens rise | 13,347 claims with several locks |
| Claim order | No claim passes an available task, in either `order`, with `max` or `next` | 182,457 choices |
| 9: a full disk | Refusals are not applied, and work goes on | 294 refusals |
| 10: honest clients | What a client calls not applied resolves as aborted | 1,165 |
| 11: revocation | No use succeeds after `revoke` has ended, though a node was cut off | 499 uses |
| 12: events | Four readers get the final feed's events, once and in order, or a 410 after undone ones | 3,017,408 events |
| 13: upgrades | The same model, beside 0.4.0 and through the rise to level 3 | 42,156 operations |
| 14, 15: standbys | A switch changes no answer. A promotion loses only what follows its position and time, and `gap` lists that. Nothing is acknowledged behind the fence, or claimed before `resume` | 16,523 events in gaps |
| Timers | No lease or delay ends early. A holder that asked in time keeps its task | 2,346 lapsed leases |
| Waves | Counts and covered tasks are exact, and no recalled task is claimed | 6,234, of which 250 took several entries |
| Steps | `after`, `on_cancelled`, `add_after` and its cycles | 74,843 unblocked, 889 added |
| An open order's steps are remembered | With `--keep-finished 4s`, a resend makes no step anew, while unrelated tasks are forgotten | 8,030 resends |
| Ids, sessionless enqueues, replies | `created`, `state` and `conflict` equal the model. Each outcome has one reply | 9,821 repeats; 5,756; 5,467 |
| Workers | Each move lies within its worker's hold, and each confirmed completion is that run's | 48,822 moves |
| Backups; import | A restored zone equals the model at its position. Rows arrive once, in order | 4 zones; 30,000 rows |

## The checks can fail

Good records were falsified in 51 ways, one at a time, such as by dropping a completion, lowering a capacity or thinning a gap. The intended check noticed each.
That of a holder that asked in time needed a second record, since the first had no example. So the load exercises that promise only lightly.

## Finds

Each of the first four has a script that repeats it, and passes without its trigger.

1. **A recovery from a sequencer that was cut off keeps operations that the majority had decided otherwise.** A retry then gets another result, and an aborted cancel takes effect. Not fixed: it is now an assumption.
2. **A reader of events can miss those operations.** Its 410 leads to a place after them. If the lost side made fewer events than they did, it gets no 410 at all. Not fixed, and no test asserts it; the assumption names it.
3. **With two sites, a switch never ended** once a shared zone had a group of its own, and a promotion left that group quarantined. Fixed in c2b6c4bb8, on which only the switch was tried again.
4. **After a restore, `kept_position` was one too high.** Fixed in 797bfcbb5.
5. **After a promotion, a retry got its original result up to 21 s after the window**, where 2 s were promised. That showed in eight runs with a promotion, and in none without. Nothing was applied again. The checker allows for outages, so this came from its counts and not from a failure. The guarantee now says it.

## Mistakes of the tester

The checker was corrected about ten times after a failure that the manual allows, and the same record was then checked again. Once that was on 797bfcbb5: two copies that were never acknowledged got `session_expired` after a promotion.
An eighth run there did not end, since the script wiped two of a group's three disks, and the group rightly waited. Five earlier runs that the tester's own mistakes spoilt are not counted, nor is the one that met find 3.

## Not checked

- Scale and speed: 40,000 devices, stampedes, deep backlogs of millions, and the length of a failover. No counted run was longer than five minutes.
- That replicas apply views in one order, beyond clients' answers and the nodes' own digests.
- That an urgent task with several locks is not starved. A claim is excused for passing a task whenever a more urgent one may keep its lock, which was frequent. One zone of four had only single locks, and so no such excuse.
- Damaged or rolled-back disks, wrong clocks, memory snapshots, and a real reboot. Power cuts kept the kernel, and deleted the witnesses.
- Restoring one site, adding or removing sites and nodes, `requeue_grace_ms`, backoff, expiry of events and sessions, and the exact contents of `revoked`.
- Rights other than revocation, bad input, proxies, the dashboard, metrics and alerts.
- Three sites under load. Idle, they passed two random walks of moves, switches and promotions.
