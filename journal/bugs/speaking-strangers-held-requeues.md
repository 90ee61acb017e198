# Strangers that began handshakes stopped all requeues

Topic: Leases, sessions and time

Found by a model that mended [the same for silent ones](silent-strangers-held-requeues.md).

**How it showed.** Connections that sent a TLS hello, and no token, kept a full node's seats turning over. No group requeued meanwhile, though clients with tokens got in.

**Cause.** Any connection that had spoken, and lost its seat within 2 s, counted as a refused holder.

**Fix.** It counts so only if it had no fair chance to show a token. That is 500 ms, or twice what the slowest client with a token has needed in the last 20 s, so a real herd or a slow link raises it by itself. A stranger whose request was answered has had its chance too.
The others make requeues 15 s late, as a failed node does, in case one was a slow holder after all.

Giving 15 s to every lost seat was rejected again: a real herd can keep holders out for longer.

**What stays.** A flood that turns the seats over within 500 ms keeps holders out too, and nobody can tell which connection was one. It still stops requeues, on purpose. So does a slower one, while any client with a token needs half as long as the seats take to turn over.

**Tests.** `SeatsTest.norDoStrangersThatSpeakWhileAnyHolderWouldGetIn`, the one after it, and `SecurePortsTest.strangersThatSpeakAndLoseTheirSeatsStopNoRequeues`.
