# Counting a wide wave held up its group

Topic: Halts and the task board

Found by a model testing the guards.

One count of a tag in 50,000 queues takes 0.3 to 0.7 s. With many readers, another zone's claims took over a second.

A line of reads rested only after an answer that was both slow and large, so a claim met a whole count each time that it needed the thread.
A line now also rests after a small answer that took over 100 ms, for as long again. That halves the rate of such counts.

A request could still wait for one count. Counting in turns was rejected, since the counts would no longer be of one moment.
The time went to reading each queue's row, and to about six descents of the tag's index for each. Small queues are now counted in one pass over its leaves.
Their rows are read only for a lease that is due and no earlier than the group's first alarm. A running recall needs only the names that operations have. That costs a second way to count, in `StateIndex`.

`SlowReadsTest` shows the rest, and `CostTest` the rows that are read.

## Other long turns

Another zone's longest wait, in seconds, beside a wave with a task in each of 50,000 queues. Three nodes shared a loaded machine, and each read was made three times.

| request | before | after |
|---|---|---|
| The tag's counts: ready | 0.35 to 0.47 | 0.01 to 0.08 |
| Claimed | 0.31 to 0.41 | 0.01 to 0.04 |
| Overdue | 0.27 to 0.33 | 0.01 to 0.07 |
| The zone's whole list of queues | 0.31 to 0.35 | 0.27 to 0.39 |
| A worker that holds all 50,000, or its opening | 0.45 to 0.65 | 0.36 to 0.81 |
| Searches, metrics, the overview, the end of all leases, and an update or release of the wave | 0.07 at most | 0.10 at most |

The two lists remain, as expected failures in `CostTest`. They have limits, their work is that of their answers, and each must be of one moment.
A model read the dispatcher's loops for more. The only ones without a limit run once for a split or an added site, or at a start after a split, and read a row or an index entry for each queue. They were not measured.
