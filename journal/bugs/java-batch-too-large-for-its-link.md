# The Java client sent a batch for ever on a link that was too slow for it

Topic: The Java client

Found by a model testing the clients.

**How it showed.** An enqueue of 4 MB on an uplink of 400 kbit/s had not ended after 330 s. Nodes had dropped it five times, and it held up its session.

**Cause.** A node gives a request 60 s to arrive. It then ended the connection with a failure that named no request, so the client sent the batch again, as after any lost connection.

**Fix.** If bytes of the frame came during most of that time, the node first refuses that request as `TOO_LARGE`, and says to send fewer tasks. A frame that stalled is still only dropped, since its link may have been away.
With TLS, a part of a record counts too. A model testing the fix found that links under 32 kbit/s looked stalled otherwise; only its script shows that.

**Cost.** None. The clients of earlier releases get the refusal too.

**Test.** `BoundsTest.aFrameThatItsLinkCannotCarryInTimeIsRefusedForGoodButNotOneThatStalled`.
