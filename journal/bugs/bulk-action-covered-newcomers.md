# The dashboard recalled and redrove tasks that it had not counted

Topic: The dashboard and alerts

**Found by** a model that used the dashboard in a browser.

**How it showed.** More tasks died, or joined the wave, while a dialog was open. "Redrive 2" changed 7, and "Recall 2" changed 42.

**Cause.** The write said only which wave or queue, and not what the user had seen.

**Fix.** Queues and tags count their arrivals and deaths (`Inflow`). The page passes the number that it read in `where`, and the group refuses the operation in its first step if that has risen. The dialog then asks again.
Sparing the newcomers instead would need an operation that begins in the past, but the counts during a recall rely on operations beginning in order.
The command line shows no count before it acts, so it has no such gap.

**Cost.** It needs level 2. Below that the page only counts again just before it writes. A queue that is fed without a pause must be recalled from the command line.

**Tests.** `InflowTest`, and in `waves.test.js` the two tests of a task that comes "at the last moment".
