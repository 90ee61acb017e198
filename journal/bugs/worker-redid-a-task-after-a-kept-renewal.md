# After a recovery, a Worker did a finished task again as if it were new

Topic: Workers

Found by a model that tested the clients, by reading what a Worker does when it meets a new era without being told that its session has expired.

**How it showed.** A robot's renewal was applied as the cluster failed, and its answer was lost. The handler finished during the outage. `recover` lost nothing. After the resume both Workers had dropped the result, and ran the handler again with `is_resumed` false. Under load, with the answers dropped for 2 s before each of three recoveries, 7 of 342 tasks began as new twice.

**Cause.** The Worker learned of a new era only from `session_expired`. Two answers come from a new era without it. The replay of a kept renewal lists the task as `revoked`, since its token has changed, and that was taken for its loss. A read of what the worker holds shows the new token, which is above all that it has begun, and so looked like a fresh claim. That read also follows `operation_expired`, which a kept renewal gets after a long outage.

**Fix.** Neither answer now decides that a task is lost. The first, and a read that lists the same claim under another token, halt the handler and leave the decision to the next renewal or report, which the cluster judges afresh. At a reopening, a task that the worker has only read of is inherited like any other.

The nodes could have refused the replay instead. That would not have helped with nodes of 0.5.0, nor with the read.

**Cost.** If a task is really taken away while a renewal's answer is late, its job is told `lapsed` one round trip before `lost`.

**Tests.** `WorkerInNewEraTest`, and in `test_worker.py`, `test_a_result_outlasts_a_kept_renewal_that_hides_the_sessions_expiry` and `test_a_finished_task_that_it_has_only_read_of_in_the_new_era_is_resumed`.
