# The seeds that were run for 0.5.0

The goals were 50,000 seeds with promotions, 100,000 of every verb, and 50,000 of the usual simulations on the release. **None was reached.** The seeds ran at idle priority on a busy machine, and no seed was used twice.

A seed with a promotion takes 1.3 to 1.5 CPU-seconds, a usual one 1.4, and one of every verb 0.45. The simulator's profile is flat: its largest parts, the failure detector's tick and the replicas' turns, have about a tenth each.
Three quarters of a seed of every verb is the audit after each message, which cannot go without checking less.

| kind | commit | first seed | seeds | failed |
|---|---|---|---|---|
| promotions | c9fd831f | 5000100001 | 4,030 | 6 |
| | e5318f10 | 5000200000 | 8,179 | 14 |
| | 98c0e6aa | 5000300000 | 5,759 | 1 |
| | 0f16b45e | 5000400000 | 1,155 | 0 |
| | 188f1b5d | 5000500000 | 2,167 | 1 |
| | c2b6c4bb | 5000600000 | 3,112 | 1 |
| | **797bfcbb** | 5000700000 | **2,981** | **1** |
| every verb | c9fd831f | 10000000 | 301 | 0 |
| | 0f16b45e | 11000000 | 329 | 0 |
| | 188f1b5d | 12000000 | 5,453 | 0 |
| | **797bfcbb** | 13000000 | **6,511** | **0** |
| | **797bfcbb** | 14000000 | **19,346** | **0** |
| usual | 188f1b5d | 61000000 into each range | 3,764 | 5 |
| | **797bfcbb** | 62000000 into each range | **5,107** | **6** |

The usual seeds came in equal parts from the six ranges below 5000000000 and the four with aisles. Those of every verb had `EveryVerbTest`'s three mixes, at 4:1:1.
[The promotion's entry](../decisions/promotion-and-its-fence.md) has the failures that were mended. In 5000500243 the checker expected kept data of two removed nodes, which it no longer does.

## Failures that remain

Each replays on its own commit.

| seed | what happened | judgement |
|---|---|---|
| 5000701990 | A switch was cut while a group had two seats on each side. The map still showed a majority at home, so the promotion left that group out, and it did not serve | The product's fault, and an outage. Whether `viewq recover` ends it was not tried |
| 3061000295 | A recovered group got older disks back, called itself ready, and refused every request | The product's fault, and an outage. It is among the known issues |
| 3062000464 | The directory was lost twice. A group had moved its majority to nodes that it forgot, of which one was then discarded. A task that they had acknowledged was neither served nor in the tasks set aside | The product's fault, mended since. `discard` saved tasks only for groups that the directory had in a later era, and this one it had in an earlier. The data stayed on the discarded disks, but no file for `import` had the tasks. The seed passes now, and `ForgottenScenariosTest` has the history |
| 3062000165 | A parent was recovered while its child's majority was cut off. The child was made again from it, and the old child was set aside whole | Probably as designed, since the operator had recovered the parent. The checker excuses only the child's own recovery |
| 5000600238 | The site was cut off while the directory had two of four seats there, so no era was granted | A rightful wait, which the simulated operator does not end |
| 3561000334, 3562000230, 3562000304 | A zone was at another site during the backup, came back, and was lost with the site | The checker's fault, by the traces: it takes the zone to be in the backup |
| 4461000331 | A job with one step an entry outlasted the 15 s in which replicas must draw level | It passes with a longer wait |
| 2461000178, 461000222 | The simulated webhooks repeat each enqueue every 400 ms, which was more than a group with the smallest windows could order | With 2 s between copies the first passes. The second then decides every operation, but its replicas do not draw level in time |
| 462000176, 2462000324 | Replicas did not catch up within two minutes. Both seeds have aisles, and the first had 252 operations undecided | Not traced. They resemble the row above |
