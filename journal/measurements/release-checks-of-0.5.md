# The release checks of 0.5.0

At 797bfcbb, no check found a wrong answer or a loss. Four of 306 external checks fail as they stand, because they demand what this release has changed on purpose, and mended copies of those pass.
Each check ran once, beside the others and beside other work, on 28 cores with a load of 55 to 135. So no wait here is a figure of the product.
One later change of the product, 97b00642, spares a keeper a walk over all groups. Only the demo has run here since.

| check | result |
|---|---|
| The external conformance suite | 109 of 110 |
| The external cases of earlier bugs | 193 of 196 |
| Mended copies of the other four | All pass |
| `scripts/check-upgrade roll`: from 0be1e756 under load, with one node going back | All 13,530 answers were right, and none was an error. The longest wait, 407 ms, **missed the target of 300** |
| `scripts/check-upgrade faults`: nodes switch builds under 7 faults | No violation |
| An external load of steps, waves and locks, under faults, on both releases and through the rise to level 3 | 14,582 writes agreed with 324,578 events |
| The data, backups and logs of 7b5c2d2, 6ff92d9, 8c1aaba7, 9f311207, 0be1e756 and this release | All 34 tests pass |
| `scripts/check-archive` | Passes |
| The archive outside the checkout, as a secure cluster of three | A robot completed a task with two locks from each of: the wheel on Python 3.11, the folder on 3.13, the jars on Java 17, and a Maven project. One node was dead for the last three |

In a fresh clone of c9fd831f, `./viewq demo` took 51 s with its build, and `mvn verify` passed 5,287 tests in 28 minutes on two cores. Both had Maven's downloads at hand. The demo passed again at 8ce1505f.
The Docker image was not built, and the unit did not run under systemd.

## The four that fail as they stand

| what it demands | why the product does otherwise | the copy |
|---|---|---|
| 400 for an enqueue with ids and no `Idempotency-Key` | That very request is the enqueue without a session | Demands the 400 of a task without an id, and of a claim |
| That a session and a token from before a recovery complete a task | A recovery ends both | Runs `resume`, and takes the renewed token from a new session |
| That a holder opens a session just after a restore | The 503 is what makes a `Worker` wait in a quarantine | Runs `resume` |
| That a recovered queue reads as before | It says `quarantined: true` | Runs `resume` |

## The samples

The samples of 0.5.0 were written at 14e9e293, after the last change of a format. They add locks with capacities, a backlog of tasks with two locks, changed orders and enqueues without a session.
A new kind has sites: one with a standby and a split, and one that is promoted and not yet fenced. Writing them showed three things:

- A keeper that restarted while its site was down called its whole copy `copying`, so an operator would have restored an older backup. That is fixed.
- The tests took any date after a sample's backup for a new one. With the clock three hours back, two failed on the new samples. They now also go by their own start, and pass with the clock 400 days back.
- A listing's cursor differs after a restore, so a sample reads each listing in one page.

## Files as people save them

Four files were each written again in 24 to 65 ways, with other line ends, delimiters, titles and spellings: a CSV and a JSON Lines import, `client.toml` and `node.toml`.
Of 147 variants, 103 gave the original's result, 39 were refused with exit code 2, and 5 gave another result, as their changed contents demand. Imports were compared by the counts of `--dry-run`. Nothing was changed.
