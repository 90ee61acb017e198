# On a nearly full node, a herd's newcomers evicted each other

Topic: Tokens and certificates

Found by reading the code.

**How it would show.** A secure node has a few free seats, and devices arrive faster than that many handshakes end. Each loses its seat before it
has shown its token, so the node works hard and admits nobody.

**Cause.** A connection is a [stranger](strangers-connections.md) until its token is checked, and each newcomer evicted the oldest stranger.

**Fix.** Up to half of the strangers are sheltered for their first 2 s. The other half turn over as before, so a probe still gets in at once.
Sheltering all would let a slow trickle of connections without tokens keep every device out.

**Cost.** A flood without tokens needs half the rate that it did to push an unsheltered newcomer out.

**Test.** `SeatsTest`.
