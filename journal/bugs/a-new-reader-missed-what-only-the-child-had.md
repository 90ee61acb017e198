# A reader that began after a move missed events that only the new group had

Topic: Feeds and searches

Found by a model that read the feeds. A prefix's feed takes a moved zone's earlier events from the parent. If a recovery has taken those from the parent, the child gives them, but it did so only to readers from before the move.

**Cause.** A first page fixed the reader's place in the child at its first own event, and a reader with a place inherits none from the parent.

**Fix.** A child that still has inherited events gives a reader from the oldest no place of its own. A first page that passes the split asks the child from where it left the parent.

**Test.** `FeedExpiryTest.aReaderThatBeginsAfterAMoveGetsTheEventsThatOnlyTheChildStillHas`.
