# Contradictions in the manual of 0.3.0

Topic: Commands

A model that had written none of the code listed the manual's promises, and found 33 that another page contradicted. Each was settled for the stronger side if a fix could make that hold.

**Fixed in the code**, each with its own entry: the retry window after reboots; requests and timers beside a job; takeovers on a bad uplink; the order of claimed tasks after a restore; the idle Python client; a successor beside a cut-off Worker;
a new group after a missed split; revocations after a recovery; tokens after a restore; and imports with changed columns or an unclear first row.

**Still among the [known issues](../../docs/reference/known-issues.md)** until they are fixed: a saturated node, a fleet's return, a reserve that another program takes, and the expiry of a Java enqueue on a full disk.

**Reworded**, because the page was out of date or no fix is possible:

| the stronger wording | why it gave way |
|---|---|
| A retry always gets its result for 10 minutes | A restore goes back in time, so an old result could name work that is undone. Clocks that jump in a total outage look like a longer outage |
| Nothing goes backwards, and only a majority of the last view writes | `recover` exists to go on without the lost disks, and asks first. A machine restored with its memory looks like one that was paused |
| Two robots never go to one pallet | A `release` and `on_overdue: "requeue"` are requests to give a task out again. A restore or recovery can forget a claim |
| Any majority serves | It must also be a majority of the last view, which is itself a promise |
| Spelling out `delay_ms: 0` makes no difference | Since queues have a backoff, it is another operation in a requeue |
| A write that a cut held up is never applied | One that a proxy held looks new, and one that had its place may have been answered |
| Each operation is atomic, and a reply comes in the same step | Written before waves, whose work no single entry may do |
| Every change is an event | The README was loose. Renewals would be most of the feed |
| `update` is for ready or delayed tasks, and listings omit `blocked` | Written before steps. The code always did the stronger thing |
| After a recall no robot gets a task of the wave | A tag can be used again, so later arrivals are spared |
| Totals count from a queue's creation | Written before idle queues were forgotten |
| No refusal surfaces | `maxPending` is the client's own bound, and every queue needs one |
| `--data` holds all that a node stores | Some records must not go back in time with it |
| Memory does not grow with the backlog | Caches fill up to their bounds, which do not grow |
| Old files never begin a second cluster | Within a day of `init` they look like a first start |
| Only changes wait for the directory | A new or recovered group must first learn the revocations |
| No release may be skipped | That holds only for a rolling upgrade. All earlier data opens |

Five promises had been lost in an earlier shortening, and are back: a queue never goes backwards; `restore` checks every file first; a handshake ends after 10 s; the dashboard's token travels only in its header; and a button that has moved is disabled for a moment.
