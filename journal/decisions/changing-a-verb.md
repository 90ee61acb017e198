# Changing what a verb does

Topic: Exactly once

## The problem

In 0.1.0, `release` without `expect` took a task from a robot whose lease was running, and `enqueue` answered only
`created: false` for an id that was cancelled or named another task. Mending either changes results. Replicas hash
their results and stop if the hashes differ, and each restarts from its own checkpoint, so after an upgrade one replica
replays an old entry that another has long applied. With the new rules alone, the digest of the fixed test workload changes.

| option | verdict |
|---|---|
| The sender rewrites a bare release to expect `overdue` | A dead task needs a second operation, as the command line did it, and it does nothing for `enqueue`. |
| A flag in each affected instruction | Old nodes would skip or misread it without a word. Every later change needs another flag. |
| A version on each message, which the verbs can ask for | Chosen. The byte was there already, and old nodes stop at one that they do not know. |
| The same, switched on once all nodes are upgraded | It would allow a rolling upgrade, but needs agreement on the switch in every group, and keeps the unsafe release meanwhile. Not built: the whole cluster stops for this upgrade. |

The test replays 23 entries that 0.1.0 wrote, and checks the reply and the digest after each. A stored enqueue result had
a flag for each task. The state and the conflict went into the higher bits of that number, so old results read as they are.

## Comparing payloads

A producer that sends an order again may serialise it differently, so payloads are compared by meaning, with the hash that
retries use, after a comparison of the bytes. But a request of 1,000 tiny tasks can name 1,000 stored payloads of 256 KiB,
and every replica would read and parse 256 MiB within one entry.

| option | verdict |
|---|---|
| Compare only bytes | It reports a conflict for a change in the order of members, and still has to read. |
| Store each payload's hash | Every replica would parse every large payload as it is enqueued, to speed up a rare case. |
| Store its size, and call one that is far larger different | Chosen. With a factor of four and 4 KiB of slack, an entry parses about 20 MiB of stored payloads at most. The error is on the safe side, and needs a payload that is three quarters spacing. |

Rows from 0.1.0 have no size, so their payloads are read, but not parsed, before the same rule applies. These figures are
bounds from the limits; none was timed.

## Addresses that cannot work

Tried on 0.1.0, with one node and a private hosts file:

| host | secure | insecure |
|---|---|---|
| `good.test`, `3node`, `[::ffff:127.0.0.1]` | Works | Works |
| `my_host` | TLS fails | `enqueue` works, and `status` crashes in Java's HTTP client |
| `a.1b` | `status` crashes | The same |
| `dotted.test.` | TLS fails | Works |

The guess that a leading digit or a mapped IPv4 address fails was wrong, so both stay allowed. `init` looks no name up: it often
runs before the names exist, as with containers, or on a machine that resolves them differently.
