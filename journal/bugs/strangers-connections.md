# What a stranger's connections could hold

Topic: Tokens and certificates

Found by a model testing overload and guards; the held seats by reading the code.

| how it showed | cause | fix |
|---|---|---|
| About 11,500 idle connections without a token, each after one trailer of 9 KB, exhausted a heap of 256 MiB | Netty's decoder keeps a buffer of up to twice its longest line. It was replaced after a long head, but not after a trailer or a chunk's size line, nor after a head just under the threshold | A connection has no decoder between requests. While a request is unfinished, that buffer counts against the node's |
| Strangers could hold every connection for ever | A full node turned the newcomer away | The newcomer takes the seat of the oldest connection that has shown no good token. Tokens are judged again at a revocation, and when the node turns somebody away |
| A request that stalled inside its first TLS record never timed out | The connection saw only decrypted bytes | `TlsRecords` follows the records' lengths. A stranger's unfinished record also counts against the buffers |

Closing strangers after a fixed time was rejected: they would only reconnect, and a load balancer's probe keeps its connection and never has a token.

A request whose token was being checked also stayed in the checker's queue, uncounted, after its connection had closed. The queue now holds only the token.

## Cost

A decoder is allocated for each HTTP request. That was not measured.

## Tests

`IdleConnectionsTest.noLineOfARequestIsKept`. `SecurePortsTest`: `strangersGiveTheirSeatsToNewcomersAndTokensKeepTheirs`,
`aRevokedTokenKeepsNoSeat` and `aRequestThatStallsInsideATlsRecordIsCutOff`.
