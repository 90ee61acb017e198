# In a quarantine, a wave counted its held tasks as overdue

Topic: Halts and the task board

Found by a model that tested waves after a restore.

**How it showed.** A wave had a held task in each of three queues. Once their leases' times had passed, it showed two as overdue, though no task or queue did.

**Cause.** `Tallies.leaseEnds` takes all leases before the first alarm to have ended, and left out the alarms that a quarantine suspends.

**Fix.** It includes them. This is a read, so it needs no level.

**Test.** `WaveInQuarantineTest`. The comparison with earlier releases met their mistake, so `ComparedReply` now compares the sum of a tag's `claimed` and `overdue`.
