# Searches kept other zones' reads waiting

Topic: Overload and memory

Found by a model testing the guards, after [reads had been made to take turns](budgets-that-zones-share.md).

**How it showed.** Ten clients searched by name among 600 held tasks. Another zone's reads waited 4 s, and some got `overloaded`.

**Cause.** A turn ended by the bytes of its answers, and a search works long for a few bytes.

**Fix.** A turn also ends when the thread's 10 ms for reads do.

**Cost.** None.

**Test.** `SharedByZonesTest.slowReadsWithSmallAnswersTakeTurnsToo`.
