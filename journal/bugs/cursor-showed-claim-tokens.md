# A listing's cursor showed other workers' claim tokens

Topic: Commands

Found by a model testing tokens. A device listed claimed tasks, and `next` was `held-0-70-0-0-0-40-0-7`. Another worker held the token 0x40.

Held tasks are ranked by their tokens, and a cursor spelled out a rank.

From level 2 a listing's cursor is masked by its own checksum, which also catches one that was cut or mistyped. Plain cursors are still read, and given at level 1, since 0.3.0 reads no others.

This is no encryption: whoever reads the source can undo it. A key would gain nothing, since claim tokens are consecutive, and a device can count from its own. What protects a claim is that only its holder's bearer token may use it.
A cursor without the token was not found. It must keep its place after its task has gone.

`ListingCursorTest` shows it.
