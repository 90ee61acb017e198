# Devices of the HTTP recipe kept a storm of handshakes going

Topic: Overload and memory

A model that ran the main job at its limits found it.

**How it showed.** 14,000 devices offered 65% of the capacity, and one node was killed. 70 s later they still opened one or two connections for each operation, and waited five to ten times as long.

**Cause.** Every operation allowed 100 ms, then dialled a further node each 100 ms, and reset all the losers. Handshakes cost more than operations, and kept the answers late. The bench's devices allowed 2 s, and so hid it.

**Fix and cost.** [No dial for lateness](../decisions/no-dial-for-lateness.md).

**Tests.** `test_recipe.py`, `LatenessTest` of `test_standby.py`, `HttpConnectorTest` and `RecipeTimesTest`. They count dials and connections against scripted nodes.
