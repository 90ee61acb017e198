# A Python Worker with 1,000 handlers let short leases lapse

Topic: Commands

Found by a model testing the clients.

**How it showed.** With leases of 10 s and tasks of 20 s, 1,000 handlers had thousands of lapses in 70 s, and 300 had none. Handlers halted, so no two robots moved.

**Cause.** Each `job.sleep`, and each asyncio handler's watcher, woke four times a second to notice that the device had slept. Those 4,000 turns a second at the interpreter's lock left too few for the renewals.

**Fix.** One thread of the Worker looks out for a sleep of the device, and then wakes all handlers. A handler still wakes by itself when its lease lapses.
At first the Worker's loop did that. A second model held the loop up in `on_completed` while the device slept, and two robots then moved for 7 s.
Keeping more idle connections, which was tried first, had not helped: three runs after it still had 475, 5,309 and 5,710 lapses.

**Measured**, one run each with one node. Before, 11 of 1,000 tasks were completed in 70 s, with 5,566 lapses and 112 s of CPU. After, all were, with no lapse and 20 s of CPU, on a busier machine.

**Cost.** Each Worker has one more thread, and its loop wakes four times a second, where it woke once.

**Tests.** `test_a_sleeping_handler_takes_no_turns_from_the_renewals` and the one after it.
