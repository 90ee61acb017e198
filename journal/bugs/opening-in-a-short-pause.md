# An opening that waits out a short pause can end a newer session

Topic: Leases, sessions and time

Found by a model checking clients' records. It was open when this was written; [generations](../decisions/openings-in-order.md) have closed it.

**How it shows.** A follower stands still for 190 ms. An HTTP device gives up its opening there after 100 ms, and opens another elsewhere with a new key. In 10 of 80 tries the first then ended the second. No task is lost or run twice.

**Cause** (read). `Pauses` takes no notice of a gap under 250 ms, so the opening is dated from when it was read.

**Why it is open.** Nothing but their times tells two openings of one worker apart. Dating from shorter gaps would only narrow the window: the first would then be less than 100 ms older than its rival,
which is within the error that is allowed for the nodes' clocks. It would also make more openings on a busy node look late. It has not been tried. Closing the window needs an order that the device supplies, which the API lacks.
Repeating an opening with its key, as both clients and the recipe do, is safe.

**Test.** `PausesTest.aPauseThatIsLongerThanAClientsPatienceCounts` is expected to fail.
