# A listing of claimed tasks repeats or misses those whose leases move

Found by a model testing the clients. It is not fixed.

**How it shows.** 300 tasks were held, and each was extended every 5 s. A reader that spent 50 ms on each was stopped after 1,500 entries. An `extend` that shortens a lease can also drop its task from the listing.

**Cause.** Claimed tasks are listed by the ends of their leases, and the cursor is such an end. Each `extend` moves its task.

**Why it stays.** The released manual promises that order, and a cursor that any node can follow. A moved task looks the same whether or not an earlier page had it, so one cursor cannot tell.

| weighed by argument | why not |
|---|---|
| End at the last lease of the first page's time | It ends, but misses every task that is extended before its turn. That is worse than a repeat. |
| A second pass over shortened leases, as [a search](search-misses-a-held-task.md) makes | It would list each of those twice and out of order, also where nothing changed meanwhile. |
| List by token | It is stable, but breaks programs that rely on the order, and needs a further index entry for each claim. |
| Keep a snapshot for each listing | Pages could no longer go to any node, and idle readers would pin storage. |
| Have Python's `Zone.tasks` skip the ids that it has seen | A model checking this argument found that its reader then ended. That is worth doing in a program, but it mends neither the miss nor the API, and the set has no bound. |

**Test.** Two cases of `MovingLeasesTest` are expected to fail.
