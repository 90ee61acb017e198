# Python released a task that had changed since its read

Topic: The Python client

Found by a model testing the clients.

**How it showed.** `release(task)` took a running lease although the task had since died, been revived and been claimed by the same robot, or its id had been reopened. It also cancelled a task whose cancellation had arrived since the read.

**Cause.** It expected only the state, the holder and the attempt. [The dashboard's fix](stale-release-after-a-revival.md) used the episode, which only a search gave, and Python has no search.

**Fix.** The reads of a task, a lock and a listing give the episode on request, and Python asks for it. It is not given unasked, since programs may compare whole answers, nor to a device, since a claim's episode is its token.

**Cost.** One request header, and one field of the native protocol.

**Tests.** `test_a_release_spares_a_task_that_only_looks_as_it_did` in `acceptance/test_python_client.py`, and `TokensTest.aDeviceLearnsNoTokenOfAnotherFromAnEpisode`.
