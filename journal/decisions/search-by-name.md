# Finding what is held under a name

Topic: Tasks and storage

## The problem

A supervisor types a pallet's barcode, and acts on "nothing is held". The page used to take the zones from
its last list of queues, and ask each for the exact name as a task, a worker and a lock. So it said that
nothing was held after a stray space, in another letter case, in a zone younger than the list, and even
when every look-up had failed. It also gave up beyond 500 zones. `viewq holder` had the first two faults.

## Options

Only the chosen one was built; the others were weighed by reasoning.

| option | verdict |
|---|---|
| Trim the name, and say that case matters | It is honest, but the supervisor still does not learn who holds the pallet. |
| Try lower and upper case in each zone | It misses `Pallet-aB`, and any name that was *stored* with a stray space. It triples the requests. |
| An index of folded names | Every claim would pay for it, and the folding would become a disk format that depends on the JDK's Unicode tables. |
| Let the browser list all held tasks | It would fetch 40,000 tasks with their payloads for each search. |
| Each group compares the name with its held tasks | Chosen. Devices bound how many are held, it needs no list of zones, and writes pay nothing. |

A page ends after 1,000 steps, so no state makes one read long. Tasks that nobody holds may number hundreds
of millions, so they are looked up under at most four spellings of the id, and the page says so.

Held tasks are indexed by the end of their leases. A lease that is shortened between two pages moves behind
the cursor and would be missed, so each zone is also asked for the exact lock and worker. A misspelt name can
still miss that one task in that one search; the page's next search finds it.

## Cost

With 40,000 held tasks in 400 zones, 64 groups, and four of five nodes running on one machine that was busy
with other work, six searches over HTTP took 320, 355, 256, 247, 260 and 304 ms, in 8 pages each.

## Releasing what was found

`expect` cannot say "unless its cancellation has been requested". Adding that would change what a logged
release means, to close a gap of one round trip in which the task's owner has asked for the very outcome. So the
page reads the task again just before it sends the release, and reports the state that comes back.
