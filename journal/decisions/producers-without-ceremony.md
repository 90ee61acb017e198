# Enqueues without a session, and a read-only configuration

Topic: Exactly once

## An enqueue without a session

A webhook can send one request, and repeats it as it likes. It cannot open a session and count.

| option | verdict |
|---|---|
| The node opens a hidden session | A repeat at another node gets another session, so the ids do the work anyway, and each node keeps a session for each zone. |
| Take a hash of the body for the ID | It replays an old answer within the retry window, where the sender wants the task's present state, and stores a result for nothing. |
| **No ID: apply each copy** | The ids already make a repeat harmless, for 24 hours instead of 10 minutes. |

Nothing is remembered, so the sender's own earlier copy can make an answer say `created: false`. Copies in flight no longer share a message, or two would be told that they had created the task.
`reopen_cancelled` is refused, since a late copy would undo a cancellation. All such enqueues of a zone share one lane of the fair queue, so a flood of them counts as one session's.
A malformed `Idempotency-Key` is still refused: ignoring it would hide a client that believes it has replays.

Over HTTP on one node of a busy machine, in turn, the median was 2.53 ms without a session and 2.41 with one for one task, and 8.9 and 11.2 ms for 1,000.

## `--state`

`founded.toml`, `cluster.map` and `synced` lie outside the data so that they can expose a missing or old disk. Moving them into the data directory would have needed no option, and would have protected against nothing. So the place is named, and is refused inside the data.

Each reader could have looked in both places. Instead the start copies what the node's directory knows better, once, and all else takes the new place for the old. That covers a node that gains the option later, and a map that an operator puts in the secret.
The ticket keys are not copied, since they can be made anew.
