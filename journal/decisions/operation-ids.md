# Operation IDs and remembered results

Topic: Exactly once

## The problem

A device whose server dies mid-claim must learn what happened by sending the claim again. So a retry
within ten minutes must get the original result, and a later one must be refused, for ever. At 30,000
operations a second that is 18 million results, each with its payload, on five replicas. Nearly none
is ever read, and the heap must not grow with them.

## Which IDs

| option | as in | why not |
|---|---|---|
| Random keys, remembered for a while | Stripe's idempotency keys; JetStream's `Nats-Msg-Id` | A forgotten key looks new, so a late retry runs again, as Stripe's API reference says. Every operation also pays for a look-up that misses. |
| Random keys with the client's time in them | | Device clocks are wrong. |
| Sessions with one request in flight | TigerBeetle (`docs/reference/sessions.md`) | Producers pipeline, and HTTP requests arrive in any order. Evicting sessions at a fixed number does not suit 40,000 devices. |
| Sessions that drop a result once the client has seen it | The Raft dissertation, section 6.3 | The promise is the whole window: a device that reboots, or a proxy that retries, asks again for what it has seen. |
| **Sessions issued by the group, with rising SEQs** | | Chosen. One number per session, the *floor*, refuses every forgotten ID. A SEQ above the highest needs no look-up. |

A session's name is the cluster's id, the group and the position of its opening. No counter is needed,
no name recurs, and an unknown name is never created.

The price of a floor is that an unused SEQ expires with the first higher one that does. A client that
keeps a gap open for ten minutes gets `operation_expired` for something that never ran. That is safe,
since the answer means "too late to tell".

## Where results go

1. **A row per random key**, with a look-up first. The baseline.
2. **A row per result**, keyed by time, session and SEQ. Simple, and a retry is a single read.
3. **Blocks and chains.** Results are appended to 16 KiB blocks, dropped by range in slices of 30
   seconds. Each points at its session's previous result and at a skew-binary jump further back, so a
   search reads about 2 log n results at most.

CPU per operation, in microseconds, on the node's RocksDB: the range of three runs of a million
operations after 300,000 to warm up, in 625 sessions, each result a claim with a 200-byte payload.
The harness was a throwaway loop around `SessionTable`. It ran on a 32-core AMD EPYC with a load
average of 45 to 90 from other work, so only the ratios mean much.

| | applying thread | whole process, with flushes and compaction |
|---|---|---|
| 1. Row per random key, no sessions | 6.4 to 7.4 | 8.6 to 10.5 |
| 2. Row per result, no sessions | 3.1 to 3.5 | 5.7 to 6.9 |
| 3. Blocks and chains, sessions included | 3.0 to 4.2 | 5.1 to 7.7 |
| 3, all in one session | 1.5 to 2.2 | 3.5 to 4.7 |
| 3, one session, every second SEQ out of order | 3.2 to 3.8 | 5.5 to 7.2 |

We expected 3 to beat 2 by far. It did not: it does the sessions' work too for what 2 spends on its
rows alone, and option 2 was not built with sessions. An earlier set of runs, three times as long,
gave 4.5 to 5.8 against 5.7 to 7.2 for the whole process. We kept 3, which also puts about 60 times
fewer keys in the store. The margin was not measured on a quiet machine.

What 3 costs is the retry, which every replica pays for:

| retry of | microseconds |
|---|---|
| A session's newest result, the usual case | 0.4 to 2.3 |
| The last 50,000 results of one session, in order | 3.1 to 5.7 each |
| A random result of the last million | 160 to 430 |

The first version cached no block, and read one from the store at each step of a search. A newest result
took 6 to 8 microseconds and a random one 420 to 750. Blocks now have a small cache of their own.

Later, only every eighth result kept its jump ([why](apply-path.md#what-was-kept)). The times above are from
before that.

## SEQs out of order

A *straggler* is decided after a higher SEQ. We first meant to put stragglers in the chain, with the
lowest SEQ of each jump's span beside the jump. A client that draws its SEQs at random would make
every search linear, on every replica, so that was dropped unbuilt. A straggler gets an index row
instead, and every order of SEQs costs logarithmic time.

That keeps the chain rising in both SEQ and time, which makes the floor free. A straggler cannot expire
before the SEQ that overtook it, so the floor is the SEQ of the chain's newest expired result. A search
meets an expired link exactly when it seeks a SEQ at or below that. Nothing runs when a result expires,
and expiry is exact to the millisecond whenever blocks are dropped.
`SessionTableModelTest` checks this against a model with an explicit floor.

At first an idle group wrote nothing at all. Its time then stood still, so it kept its last window of
results, and with them every blob file that held one. It now orders one timer message when the last expires.

Results are kept for the window plus one second. The API allows two: one is for a retry that is sent
in time and ordered late, the other for group time falling behind real time.

## Retries go through the log

A replica could answer a retry from its own table. But it may lag, so it would need a barrier for
`revoked`, and a second path for all that it cannot find. Ordering the retry costs one log entry, and
leaves one place where an operation is decided. Only copies that meet in flight on one replica share a
message, and those do take a barrier if their result carries tasks.

## The whole path

With empty claims, so that the queues do almost nothing, a follower spent 2.5 to 2.7 microseconds an
operation and the sender 3.4 to 3.9, on the same busy machine. The aim was 1.5. In a profile, over a
third of the samples were in protobuf's lite runtime, building, parsing and encoding messages.
[The apply path](apply-path.md) says what was done about that.
