# On Python 3.11, `close()` in a signal handler could hang

Topic: The Python client

Found by a model testing the clients.

**How it showed.** A program that enqueued batches closed its client on SIGTERM, and hung in 7 of 24 stops. So did 6 of 46 children of `fork`, in their first write.

**Cause.** A request kept its encoded body in a `functools.cached_property`. Before Python 3.12, that holds one lock for all instances while any of them computes.

**Fix.** The request keeps the bytes itself. The client has no other such property. That costs nothing.

**Test.** `test_a_child_does_not_wait_for_a_body_that_its_parent_was_encoding`.
