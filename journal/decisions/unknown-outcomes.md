# When a client may say "not applied"

Topic: Exactly once

## The problem

A client sends several copies of an operation, and reported the last copy's refusal as the operation's fate. After a lost
reply that was wrong for `forbidden` and `operation_expired` in Java, and for the opening of a session in both clients.
Each client had its own scattered checks, and each had found some of the cases.

We wrote the cases down first, as one table for both clients (`client/src/test/resources/outcomes.csv`). Of its 59 rows,
the first version's Java client failed 29 and its Python client 14.

## The rule

Six codes come from the operation's record, and so hold for every copy: the three task errors, `operation_aborted`,
`session_superseded` and `operation_expired`. The last of those says "too late to tell". Any other refusal, including one
that a later version adds, speaks for one copy. It is passed on only if every other copy was refused too, or never left.
`Fate` keeps that account in each client. In Java it belongs to the call and not to one run, so that a refused second run
cannot deny the first.

| option | why, or why not |
|---|---|
| List the codes that need care, as before | A code that is left out gives a wrong answer. With the opposite list, it gives a vague one. |
| Trust `invalid_request` and `too_large`, since all copies are alike | Our first guess. But a proxy, or a node of another version, may refuse what another node has applied, and in Python a caller can change a payload between copies. |
| Call any refusal unknown while a hedged copy is out | A hedge leaves after 30 ms, so on a busy machine a plain mistake would at random come back as "unknown". |
| Send `resolve` before reporting | It is refused in the main case, a token that has changed. |
| **Wait up to 2 s for the other copies' answers** | Chosen. They are nearly always the same refusal, and if one is a result, the caller gets that. |

`session_expired` after a lost copy was a `SessionEndedException`, whose Javadoc did admit the doubt. It is now an unknown
outcome with that code, so that one class covers all doubt and programs need only one rule.

## Running an abandoned operation again

The Java client resolves an abandoned operation in the background, but only if a copy had left. With all nodes down none
had, so a second run applied it behind its successors. Resolving those too would fill `maxPending` during an outage, and a
background resolve can itself be refused. So a further run of an abandoned operation resolves it first, and then sends it,
which can only replay. The second step is needed because a resolve's answer lacks `revoked`.

The same reading found that running one `openSession` call twice gave two `Session`s with one ID, both counting from 1.
They now share the count.

## Fork

Four children that opened sessions through an inherited Python client got a wrong session in 20 rounds of 20, and now in none.
A hook of `os.register_at_fork` alone misses a fork from C code, and a process ID alone can recur, so a process is known by both.
The pool's lock is made anew with the pool, since the discovery thread may hold it at the fork.

Nodes also echo the `Idempotency-Key`. An answer without an echo is taken, because a load balancer's own pages have none.
Keys of over 256 characters are not echoed, to keep a response's head small for proxies.
