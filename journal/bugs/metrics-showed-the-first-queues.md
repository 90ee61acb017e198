# Metrics showed a node's first 2,000 queues

Topic: Commands

A model noted it while adding the metrics. With more queues, the one that was backing up could be left out of every scrape, so no alert named it.

`QueueCensus` stopped reading once it had 2,000. It now reads on for its second, and keeps the queues with overdue, dead or crash-looping tasks, and then the deepest.
Such a scrape costs up to a second of reads, in pages that take turns with other requests. Queues beyond what a second can read are still left out, and `viewq_queue_metrics_incomplete` says so.
An index by depth was rejected, since every enqueue and claim would have changed it.

`QueueCensusTest` shows it. Its test that groups share the room equally now demands the deepest instead.
