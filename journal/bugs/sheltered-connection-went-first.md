# A slow newcomer lost its seat before far older strangers

Topic: Tokens and certificates

Found by a model testing a full node.

**How it showed.** Over a thousand connections without a token filled a node. A device that needed 2.2 s to show its token was closed by the next
few newcomers, while the old connections stayed.

**Cause.** `Seats` preferred a seat whose shelter had ended to every unsheltered stranger, whatever their ages.

**Fix.** Such a seat now takes its turn by age. It costs nothing.

**Test.** `SeatsTest.olderStrangersGoBeforeOneWhoseShelterHasEnded`.
