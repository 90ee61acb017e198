# In a child of `fork`, `job.check()` passed for a task that another robot held

Topic: Workers

Found by a model testing the clients.

**How it showed.** A Python handler drove its robot in a `multiprocessing.Process`, which checked the job before each move. After a supervisor's release, both robots moved for the whole task.

**Cause.** The child had a frozen copy of what the Worker knew. A `Session` refuses to be used in a child, but a `Job` answered.

**Fix.** A `Job` raises `RuntimeError` in any process but its own. Sharing its state with children would be a new feature.

The script that showed it now sees no move at all.

**Cost.** Such a handler must check the job itself, and stop its child.

**Test.** `test_an_inherited_job_refuses_to_say_that_the_device_may_move`.

A model testing this found that a handler which ignores its child's exit code now completes each task undone, 20 of 20. That was left, since two robots are worse. The child would have to tell its parent's job, as it [now does](../decisions/children-of-fork.md).
