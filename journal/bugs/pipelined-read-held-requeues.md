# A read behind a waiting claim held up all requeues

Topic: Leases, sessions and time

Found by a model testing the core, on real nodes. It is the rest of [the line end's bug](line-end-held-requeues.md).

**How it showed.** An HTTP client pipelined `GET /live` behind a waiting claim. Another group's task was requeued only when that wait ended.

**Cause.** The node stopped reading the socket, and so had to take whatever might be in it for any group's holder.

**Fix.** Behind a long wait a connection reads on, up to 64 KiB, and looks for the request lines of holders' commands (`PipelinedHolders`). Each counts for its own group until it is answered, and nothing else counts. The same goes for what a client leaves behind as it hangs up.
Ending the wait early would have been simpler, but a client that pipelines waiting claims would then spin.

The first version never dated what it read ahead. A model testing it found that a client which always pipelines waiting claims then got 503 for requests that seemed ever older. Input is now dated, and read ahead, only until the wait's time is up.

It also gave such lines to Netty, which throws for a control character. A body with one then closed the connection, and left its command counted for good. Another model found that. The line now goes only to the node's own parser.

**Cost.** Up to 64 KiB for such a connection, within the node's share for buffers. A longer backlog counts for all groups, as before.

**Tests.** In `WaitingHoldersTest`, `norIsAPipelinedRead` and `aCommandThatComesInPiecesBehindAWaitAndAReadCountsOnlyForItsOwnGroup`.
