# A late copy of a log's beginning stopped a follower

Topic: Slow nodes and links

Found by seed 5068301 of the simulator.

**How it showed.** A sequencer sent a blank follower the log from its first entry. A copy arrived 10 s late, when the follower had a snapshot, and broke an invariant there: "contradicts entry 1".

**Cause.** Every log continues from the origin, so the message was compared entry by entry. The follower no longer knew the epoch of entry 1, and took that for a contradiction. A late message from any later place was refused at its start.

**Fix.** An entry from before the oldest known view is a mismatch, and breaks no invariant.

**Test.** `LateMessageScenariosTest.aLateCopyOfTheLogsBeginningStopsNoFollowerThatHasForgottenIt`.
