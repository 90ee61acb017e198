# Counting a wide wave held up its group

Found by a model testing the guards.

One count of a tag in 50,000 queues takes 0.3 to 0.7 s. With many readers, another zone's claims took over a second.

A line of reads rested only after an answer that was both slow and large, so a claim met a whole count each time that it needed the thread.
A line now also rests after a small answer that took over 100 ms, for as long again. That halves the rate of such counts.

A request can still wait for one count. Counting in turns was rejected, since the counts would no longer be of one moment.

`SlowReadsTest` shows it.
