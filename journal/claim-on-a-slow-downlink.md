# A claim on a slow downlink took many times as long as its answer needs

Found by a model testing the clients.

**How it showed.** With TLS at 64 kbit/s, a Java claim of a 100 KB task took 205 s. The answer needs 12 s, and the client of 6ff92d9 took 45 s.

**Cause.** Three things multiplied. Only decrypted bytes counted as a sign of life, so a node looked silent during each 16 KiB record, and copies went to others.
A [late grant](java-late-answers.md) was fetched again until the doubled limit covered its transfer. And each such check shared the link with the answers that it had outdated.

**Fix.** A part of a record is a sign of life, and a full-sized record counts as the start of a large answer. Connections that carry only an outdated answer are dropped when the check goes out.
The time in which an answer's bytes kept coming is taken off its age, but no more than the answer before it needed too, and at most a second of each stall.
So a late first answer is always checked, and so is a check that was held up. No small request could stand in for the check: reads of a task or an operation carry the payload too.

That claim now takes 26 s, which is two transfers. It takes about 60 s if copies went out before the answer's first byte came, since those still share the link.

**Cost.** A node that is cut off in the middle of a full record is left after a second or more, instead of one hedge delay.

**Still open in Python.** Its `ssl` sockets show nothing of a record until it is whole, and the same claim took 102 s. Seeing raw bytes needs a TLS layer of its own under `http.client`, which was not tried.

**Tests.** `TlsRecordsTest`, `TransfersTest`, `LateGrantsTest.anAnswerThatTheLinkCarriesNoFasterIsCheckedOnce` and `butAgainIfTheCheckWasHeldUpOrOnlyItWasSlow`, and
`LateAnswerTest.aCheckSharesItsLinkWithNoAnswerThatItHasOutdated`. For Python, `LinksTest.test_nor_while_a_tls_record_moves` is expected to fail.
