# Refused reports starved a large Worker's renewals

Topic: Workers

Found by a model testing the clients.

**How it showed.** On a low disk, 32 of 40 handlers returned results of 200 bytes, which must wait. Both Python Workers then halted the others as `lapsed`. Java's did from about 60.

**Cause.** In Python the waiting reports used up all 64 calls. In Java the node took the refusals for a flood, and throttled the whole session.

**Fix.** Python bounds the calls that a full disk refuses first apart from the others, and renews a task whose report must wait its turn. The node throttles each verb of a session by itself.

**Test.** `test_a_task_whose_report_waits_behind_refused_ones_is_renewed` and `ThrottlesTest`.
