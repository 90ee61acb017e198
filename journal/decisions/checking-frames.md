# Checking a write from its frame

Topic: Speed and overload

## The problem

At saturation, decoding, checking and encoding took 6.5 of an operation's 57 µs, and the aim was 1.6. A write was parsed into protobuf's objects, walked for its check, copied to add its token,
and walked again for the log, that last on its group's thread. The reply was built from the result as objects, and then sized and encoded.

Protobuf's lite runtime has no generated parsers. It visits every field that a message *may* have, once each to seal, size and write it. `Request`, `Write` and `Reply` have about 70 between them, of which a request uses about ten.

Two things could not change. Fingerprints are stored, and hash a text's UTF-16. And clients may send any encoding that protobuf takes, and read the texts of refusals.

## Options

| option | verdict |
|---|---|
| Read the fields in their usual order, and parse any other frame as before | The prototype did that. It is two checks of every verb, and protobuf promises no order |
| Protobuf's full runtime | 4% in an [earlier trial](threads.md#small-gains-that-were-not-taken), and the clients need the lite one |
| A parser with all of protobuf's rules for merging | Not built. Messages merge, a `oneof` resets, and an overridden field must still be valid |
| **Index each message's fields, and have protobuf rewrite an irregular frame** | Chosen |
| A JSON scanner of our own for payloads | Not built. A payload's JSON is a quarter of the check, and a quarter of that is the hash, which must stay |

`WireMessage` notes where each field of one message is, so their order does not matter. `CommandCheck` then reads them in the fingerprint's order, and drafts the log's message as it goes.
The draft has gaps for what the client's thread cannot know: the token, the group's level, and whether the ids are free (`LogDraft`). Texts above 192 bytes stay in the frame, so a large enqueue is held once.

A frame with a repeated field or a padded number is parsed and written again by protobuf, and then comes to the same check. So does every frame that is refused.
That costs a refusal a second pass. In return the first pass may stop at any fault, in any order, and the refusal is still the one that 0.4.0 gave, to the letter.

A reply is transcoded from the stored result (`StoredResult`). Whatever wants objects, such as a replay or HTTP's JSON, parses those same bytes, so there is one reader of results.

## Each change's own gain

One thread on an idle core, with a node's JVM options, on 3,000 requests that are enqueues of 200 bytes, claims and completions in turn. Each figure is the best of nine rounds, in two processes.

| step | before, ns | after, ns | bytes allocated |
|---|---|---|---|
| Decoding and checking, which now includes the draft | 2,030; 2,500 | 770; 1,010 | 1,060 to 1,020 |
| Adding a token, which is now encoded once (`Requester`) | 690; 1,040 | 60; 60 | 240 to 80 |
| The log's message, on the group's thread | 510; 510 | 150; 190 | 680 to 200 |
| From stored result to frame | 1,780; 1,950 | 120; 120 | 860 to 60 |

The last row flatters a little: the old code decoded a stored result only for a replay, and built a first answer from the result's objects.

In a saturated node on two cores of a busy machine, the client threads fell from 9.0 to 4.5 µs an operation, in one run each. That includes 0.9 for sockets, and the gain of having one object for a call.
Three smaller changes followed. Their shares are from profiles before each; none shows above a run's noise.

| change | its share of the client threads before |
|---|---|
| Each thread counts its own requests' durations (`RequestDurations`). The library's histogram makes a lambda and several atomic updates | 4% at saturation |
| A reply's sequencer is found by the call's group, not by hashing its zone again | 2% at saturation |
| The answer to pings is encoded once | 1% on the warehouse load |

## How it is held to the old check

`SameChecksAsLastReleaseTest` draws frames from the text of the schema, with bad values and with fields that are reordered, repeated, unknown, padded or damaged. It gives each to both releases, and compares refusals, fingerprints and what 0.4.0 reads from the log.
600,000 frames agree, and each of five faults that were put into the check failed the test. It found one difference: a bearer's unknown fields were lost when a write was turned back into objects.

The board's tests now send their commands through the check, as a node does. That showed three generators making commands that no node would log, such as a release that expects attempt 0.
Mending one changed the draws of the test against 0.4.0, which then took two zones' workers of one name for one worker.

## What was not worth it

| idea | why not |
|---|---|
| A cache of zones' and queues' names | Decoding them is under 3% of the client threads |
| Allocating less | The check allocates as much as before, and takes 0.4 of the time |
| Reading TLS records without Netty's handler | On the warehouse load, the handler and its buffers take about a twelfth of the client threads. `send` takes half |
| No ping behind a waiting claim, unless its answer is late | Not built. Answers to pings are two in five sends on the warehouse load. This would save about a third of them, or 2% of a node, and delay noticing a silent node |
