# What makes a repeated id a conflict

Topic: Exactly once

A repeated id was compared only by payload and lock, and only while its task was unfinished. From level 3 every field but the priority is judged, in `RepeatCheck`, for finished tasks too. That costs an ordinary row five bytes, and a claim nothing but copying them.

## The problem

An order gained a line and was imported again. The pack's row now named both picks, the cluster said "there already", the exit code was 0, and the pack went out after the first pick.
The same id in another queue, and a completed id with another payload, were successes too. A model that integrated viewq as a customer would found all three.

## Which fields count

| field | decision | why |
|---|---|---|
| `payload`, `lock` | Must be equal | As before |
| `queue` | The first or the present one | An `update` must not turn a true repeat into a conflict |
| `tag`, `reply_to` | Must be equal | Otherwise a recall misses the task, or the producer never hears of it |
| `after` | All that it still waits for, and nothing that it did not name | A producer may resend only the open rest of an order |
| `delay_ms` | No longer than it was | A producer that aims at a fixed time sends less with each resend. Only a longer one says that the task would run too early |
| `priority` | Ignored | Supervisors and holders change it, and it only orders the work |

## What a row keeps

A large site finishes 860 million tasks a day, so each byte of a finished row is nearly a gigabyte on every replica.

| option | bytes | verdict |
|---|---|---|
| Keep the payload | Its size | Far too much |
| One 64-bit hash of all fields | 9 | It cannot accept the present queue, a shorter delay or a shorter `after`. Old rows would need a second rule |
| Compare what the row has anyway, and hash the payload and `reply_to` in 32 bits | 5, and the delay, `after` and first queue only where there are any | Chosen. It misses one differing repeat in four billion |

The hash is of the payload's meaning, which takes a parse. The replica that sends the enqueue does that and puts the hash in the log, so the others never do. Validation has parsed the payload already, and could hand its hash over instead.

`scripts/bench-apply -Dbacklog=200000 -Dpayload=200 -Doperations=600000` allocated 2,147 bytes for each task loaded, against 2,091 before, and 2,703 for each operation, against 2,667. It wrote 173 bytes for each operation both times.
Its times, on a busy machine, varied more between runs than between the builds.

## Tasks from level 2

Their rows have the lock, the tag and the present queue, and an unfinished one has its payload and `reply_to`. It gets the hash when it is completed, so a backlog that lives through the upgrade stays comparable.
Completed steps have left its `after`, so a repeat conflicts only if it names an unfinished or cancelled task that this one does not wait for.

A task that was moved at level 2 does not know its first queue, so its true repeat is a conflict. Passing every queue would hide real ones instead, and of the two errors this one is seen.
Its events would tell, but replicas may keep those for different times, so no result can depend on them.

## Not built

- **A field in the answer that says what differs.** Programs that compare whole answers would break.
- **An error status, or an exception in the clients.** The request's other tasks are added, and released programs read `conflict`.

## An opening that is repeated

It listed the worker's present claims even if its session had been superseded, and so showed a successor's task and token. Now it lists none. That reply is never stored, so the change needs no level.
A superseded session's retried claim still gets its own task, with nothing in `revoked`. It learns no more than if the first answer had come in time, and a successor has to allow for that anyway, as the Workers do by waiting out the lease.
