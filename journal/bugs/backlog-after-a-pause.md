# A node that woke to a long backlog applied requests that had been given up

Topic: Leases, sessions and time

Found by a model checking clients' records.

**How it showed.** A node with one core stood still for 6 s while 4,000 devices sent it an opening. They gave up, and opened sessions elsewhere. When the node woke, over 3,000 of the old openings ended those sessions.
Enqueues that were over 5 s old were applied too.

**Cause.** [Requests were dated from a pause](../decisions/late-copies.md) for one second only. Accepting and reading so many connections took longer, and the rest passed for new.

**Fix.** What a loop first reads from a socket after a pause is dated from it, until a marker has followed the last waiting connection through the kernel's backlog, the loop's arrivals and its passes over the sockets.
In five such rounds no old request was applied. A longer fixed time would have kept every node refusing writes for that long, with or without a backlog.

A model testing the fix found that a kept HTTP connection was refused for as long as any backlog lasted, since a request that awaited its answer counted as unread. That is mended.

**Cost.** While a node reads its backlog, the first request on an idle connection passes for old too, and a write can get 503 once.
New connections that wait 3 s for their turn are refused, where they used to be served late. One core that stood still for 350 ms of every 600, with 8,000 clients that
opened a connection for each request, served a quarter as many as before. Kept connections went on being served.

**Still open.** A request is dated when it is taken, not when its bytes are read. So one that is pipelined behind a waiting claim, or behind many reads, outlasts the marker and passes for new, as a further model showed.
In one run of five, on a saturated machine, so did first HTTPS requests, most likely while their tokens were checked. The date could stay with the bytes that were read, but must not stay with a connection that never empties. That has not been tried.

**Test.** `AwakeningTest`. `aRequestThatIsPipelinedBehindASlowOneIsAsOldAsThePause` is expected to fail.
