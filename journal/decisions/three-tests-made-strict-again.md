# Three tests had become easier than they were

Topic: Testing

Models that read others' changes found these.

| test | what it had lost | now |
|---|---|---|
| `QueueCensusTest` | A group of 10 queues beside two of 50,000 kept one in the metrics, where 0.3.0 kept all. So its series came and went with the others' load | The first assertion is back, beside one on the deepest. After the queues that need a person, each group has an equal share, and the deepest of all fill the rest |
| `RocksStoreTest` | It told the store the sum of the payloads, which the tasks of 0.3.0 are not in | It passes without the sum, as the samples now include a group's last payload. They had left out the last sixteenth |
| `RunningAgainTest` | It took the operation's ID first, so it no longer tried a plain enqueue | It tries both. The plain one must be sent again under the next number, and succeed |

The costs are one more read for each group's estimate, and that a deep queue can lose its place in the metrics to a shallow one of another group.

Large payloads of 0.3.0 that all lie between two of the 17 samples are still missed, so a move can be accepted that then waits for room. That is an expected failure in `RocksStoreTest`.
