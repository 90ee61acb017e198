# A claim on a slow downlink took many times as long as its answer needs

Topic: The Java client

Found by a model testing the clients. It was open when this was written. The last section says how it was closed.

**How it showed.** With TLS at 64 kbit/s, a Java claim of a 100 KB task took 205 s. The answer needs 12 s, and the client of 6ff92d9 took 45 s.

**Cause.** Three things multiplied. Only decrypted bytes counted as a sign of life, so a node looked silent during each 16 KiB record, and copies went to others.
A [late grant](java-late-answers.md) was fetched again until the doubled limit covered its transfer. And each such check shared the link with the answers that it had outdated.

**Fixed.** Connections that carry only an outdated answer are dropped when the check goes out.

**Tried, and undone.** Two changes brought that claim to 26 s, but a reviewing model showed that each did worse harm.

| change | harm |
|---|---|
| A part of a full TLS record counted as the start of a large answer | Nodes pack small answers into full records too. A busy client then left a node that was cut off after 1.05 s instead of 55 ms |
| The time that two answers in a row had needed was not counted as age | A robot was handed a task 5 s after another had got it, on a link that had recovered |

A check that returns only `revoked` would end the repeats, but the protocol has none: reads of a task or an operation carry the payload too.
Python's `ssl` sockets show nothing of a record until it is whole, and the same claim took 102 s there.

**Tests.** `LateAnswerTest.aCheckSharesItsLinkWithNoAnswerThatItHasOutdated`. `LateGrantsTest.aLargeAnswerThatTheLinkCarriesNoFasterIsCheckedOnlyOnce` and Python's `LinksTest.test_nor_while_a_tls_record_moves` are expected to fail.

## Closed

Both tests' marks are gone. The same claim, of 100 KB at 64 kbit/s with TLS, one run each. `curl` fetches that task in 13.2 s and 106 KB.

| step | Java | Python |
|---|---|---|
| Before | 160 s, 1,285 KB | 101 s, 813 KB |
| The check is a read without payloads. Python also sees parts of TLS records | 32 s, 258 KB | 30 s, 230 KB |
| A large answer begins with a record of 512 bytes, and Java counts the hidden bytes of a frame that it knows to be large. Python's patience grows with a transfer's age, as Java's did | 18 s, 105 KB | 13 s, 105 KB |

The small first record removes the harm of the first change that was undone: the client no longer guesses from a record's size, but reads the frame's.
Payloads are left out where a reply leaves the node, so the groups know nothing of it. A verb that takes tokens and returns the revoked ones would be smaller still, but is a new kind of request in every layer.
Since a check is cheap, a large answer gets no extra time before one, and Python checks an answer that trickled in, which it used to take at any age.
