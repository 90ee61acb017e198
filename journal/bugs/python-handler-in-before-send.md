# A signal handler overtook an operation whose ID was being saved

Topic: The Python client

Found by a model testing the Python client.

**How it showed.** A signal came while `before_send` wrote an enqueue's ID to disk. The handler's `cancel` found no task, and the enqueue was then applied.

**Cause.** An ID counted as undecided only after `before_send`.

**Fix.** It counts from when it is drawn, so the handler resolves it first.

**Test.** `SignalsTest.test_an_operation_whose_id_is_being_saved_is_not_overtaken`.
