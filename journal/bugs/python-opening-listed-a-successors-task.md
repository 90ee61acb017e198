# Python gave a superseded session its successor's task

Topic: The Python client

Found by a model that tested the clients and connectors.

**How it showed.** A robot's opening was answered only when it was repeated, after a spare had taken the name and claimed a task. `session.held` had that task, with its live token.

**Cause.** The client replaced a replayed answer's `held` by a read of the worker, which lists the claims of any session. Nodes already bring a replay up to date, and empty it for a superseded session. Both clients check a late opening by the same read, and kept tasks that a spare had inherited since.

**Fix.** The replay stands. A late opening holds nothing if the worker's generation is no longer its own.

**Cost.** None. A repeated opening saves a read.

**Tests.** `test_late_answers.py` and `LateAnswerTest.soIsWhatAnOpeningSaysIsHeld`. A test in `test_retries.py` demanded the wrong read, and now forbids it. Another was about that read's failure, and went with it.
