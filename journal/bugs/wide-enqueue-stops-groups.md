# One wide enqueue stopped its node's groups

Topic: Halts and the task board

Found by a model that tested limits.

**How it showed.** An enqueue of 1,000 packs, each after 100 picks of a deep backlog, took 7 to 21 s in one entry, and every node took itself for stuck. Without a session, and with one unknown id, each retry did the look-ups again and got 504.

**Cause.** The budget was asked only before the enqueue began, and each id read a whole run twice. Neither pacing nor `import` counted links.

**Fix.** From level 4, timers look the ids up first, in a [survey](../decisions/bounding-searches.md#wide-enqueues) that outlives the request, and link its tasks afterwards. At any level, links count in a request's work, and `import` ends a batch at 1,900 links.

**Test.** `WideEnqueueTest`.
