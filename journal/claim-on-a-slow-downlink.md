# A claim on a slow downlink took many times as long as its answer needs

Found by a model testing the clients. It is open.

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
