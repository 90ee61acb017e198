# Python called the release of a ready task invalid

Topic: The Python client

Found by a model checking clients' records.

**How it showed.** `release(task)` of a task that had been read as ready or finished raised `invalid_request`. Given the id, it raised the documented `TaskError`.

**Cause.** The client sent the state that it had read as its expectation, and only a held or dead task may be expected.

**Fix.** The client raises `task_unavailable` itself. To send only the id could release a task that had been claimed and become overdue since the read.

**Cost.** None.

**Test.** `test_a_task_that_was_read_as_ready_is_unavailable_for_a_release` in `acceptance/test_python_client.py`.
