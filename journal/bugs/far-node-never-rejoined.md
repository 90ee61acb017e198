# A node whose round trip was over 500 ms never rejoined

Topic: Slow nodes and links

Found by a model checking a record of clients' requests against the promises.

**How it showed.** A node on links of 560 ms served until it was restarted. Two minutes later it was still not ready, and it was 3 s after the round trip fell to 440 ms.

**Cause.** Every dial was given up after a fixed 500 ms, before its answer came.

**Fix.** A dial is still reported as failed then, but its socket rings on for up to 2 s. If the host answers late, the next dial waits twice that time.
That is noted for each address. While it was noted for each peer, a name's dead second address used it up at every turn, and after 30 s a node on such links
still refused half of its reads (found by a model reading `Dialer`).
A longer timeout for all would have made each dial of a dead host slower, and a healed partition wait for the kernel's next SYN.

**Cost.** Up to four sockets are open towards a silent peer for each kind of link, where there was one.

**Test.** `ConnectPatienceTest` has the rule. Only a run with delayed links, which the repository lacks, shows the whole.
