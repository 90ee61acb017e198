# Level 4, and what guards level 3

Topic: Testing

## Problem

Release 0.6.0 must apply each entry of level 3 exactly as 0.5.0 does, or the digests differ and a node stops in the middle of an upgrade. Nothing checked that. The only comparison was with the frozen 0.4.0, at level 2. A model that studied the causes of 0.5.0's bugs made ungated changes to `KeptLocks`, `RepeatCheck` and `Timers`, and all three tests of compatibility passed.

The manual's steps for a new level were wrong too. They raise `lowest_level`, which would shut out level 2, and with it all older data.

## Options

| option | verdict |
|---|---|
| Freeze 0.5.0's jars, as 0.4.0's are | Those are there because nodes *run* them. Level 3 costs only a few branches, so nothing needs to run 0.5.0, and megabytes of jars would serve one test |
| Record digests of random logs | Any change of the generator would void them, and a difference would name no entry |
| Compile today's adapter against 0.5.0 | It breaks as soon as an interface of the state machine changes |
| **Build 0.5.0 from the history, and use its own adapter** | Chosen. `scripts/check-upgrade` builds it anyway. The adapter needs one word changed, the version in which it sends |

The price is that `mvn verify` does not run this test, since it must work without the history. CI does.

## What the logs have

At level 3 they also draw lists of locks, capacities, `on_cancelled`, `add_after`, graces, enqueues without a session, new eras, resumes, and revocations by name. The draws at level 2 are unchanged.

The first form was too weak. Four ungated changes were planted, each like a fix that level 4 is meant for:

| change | first noticed at seed | with two stories added |
|---|---|---|
| A task's place in line counts for a lock that is not full | 3 | 0 |
| A resumed group's hold covers the grace | 0 | Not run |
| A repeat conflicts if it has passed over a step | 225 | 1 |
| An alarm renews a kept lock, and does not free it | 260 | 1 |

Random commands seldom keep a lock for a whole second, or send one order twice. So a zone now sometimes plays those two stories, and some entries are seconds apart. CI runs 200 seeds.

## The forced rise

`recover` raises the level without the absent nodes, since it needs level 3. It went to the highest level of any node, which beside 0.5.0 would be 4, and be refused. It now stops at 3.

## Changed checks

- The comparison with 0.4.0 is now `SameAsFrozenReleaseTest`, and `SameAsLastReleaseTest` is the new one.
- The rolling upgrade and the mixed fault run start from 0.5.0. One more roll starts from 0.4.0.
- 15% of the simulator's seeds begin at level 3, and a third of `MixedRun`'s use it in place of the newest.
