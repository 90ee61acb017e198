# Edges of the HTTP port

Topic: The API

Found by models testing behind a proxy, under overload and on slow links; the `Host` header and the backup by reading the code.

| how it showed | cause | fix | test |
|---|---|---|---|
| Behind a default nginx, a wait of 60 s got every node marked dead | nginx gives up after 60 s, just before the answer | Over HTTP a wait ends after 55 s. `wait_ms` is not part of an operation's fingerprint, so retries still match | `HttpTransportTest.aWaitEndsBeforeAProxyGivesUp` |
| A blank line after a request earned an unasked 408 | It counted as the start of another | It is skipped | `BoundsTest.blankLinesBetweenRequestsBeginNone` |
| A missing or repeated `Host` was accepted | Nothing checked | 400. HTTP/1.0 needs none, as some health checks send none | `HttpTransportTest.aMissingOrRepeatedHostIsRefused` |
| A client that read 4 MiB at 200 kbit/s was closed as not reading | Only a whole reply counted as progress | Before it closes, the node asks the kernel when it last sent data and got an acknowledgement | `BoundsTest.aClientThatReadsSlowlyGetsAllOfItsReply` |
| A backup's request to a stuck node hung, and kept one of 16 places | It had no deadline | 503 after 12 s. A snapshot that comes later is closed | `BoundsTest.aBackupOfAStuckReplicaIsAnsweredAndKeepsNoPlace` |

The bytes that the kernel takes from the node would not show a slow reader: it asks for more only once a third of its buffer is free, which can be over a megabyte.

## Cost

An idle HTTP device claims once in 55 s instead of once in 60. A hand-written request without `Host` stops working.
