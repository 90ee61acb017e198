# A device's token made the dashboard's look-ups seem to fail

Topic: The dashboard and alerts

Found by a model reading the code.

**How it showed.** With a device's token, any name but the device's own gave "Not known" or "Incomplete". When a read of the task or lock really failed, the page blamed the token.

**Cause.** The page reads the name as a worker, a task and a lock, and showed the first error. A device may not read other workers, so that refusal always came first.

**Fix.** The refusal is shown as a limit of the token, beside what the other two reads found. Real failures still give "Not known" or "Incomplete". It cost nothing.

**Tests.** The two tests of a device's token in the dashboard's `secure-cluster.test.js`.
