# A Python Worker with 1,000 handlers let short leases lapse

Found by a model testing the clients.

**How it showed.** With leases of 10 s and tasks of 20 s, 1,000 handlers had thousands of lapses in 70 s, and 300 had none. Handlers halted, so no two robots moved.

**Cause.** Each `job.sleep`, and each asyncio handler's watcher, woke four times a second to notice that the device had slept. Those 4,000 turns a second at the interpreter's lock left too few for the renewals.

**Fix.** The Worker's loop alone looks out for a sleep of the device, and then wakes all handlers. A handler still wakes by itself when its lease lapses, in case the loop is held up.
Keeping more idle connections, which was tried first, had not helped: three runs after it still had 475, 5,309 and 5,710 lapses.

**Measured**, one run each with one node. Before, 11 of 1,000 tasks were completed in 70 s, with 5,566 lapses and 112 s of CPU. After, all were, with no lapse and 20 s of CPU, on a busier machine.

**Cost.** The loop wakes four times a second, where it woke once.

**Tests.** `test_a_sleeping_handler_takes_no_turns_from_the_renewals` and `test_sleeping_handlers_halt_when_the_device_wakes_after_their_leases`.
