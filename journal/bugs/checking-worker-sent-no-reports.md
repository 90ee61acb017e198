# One expired report held up a Worker's others

Topic: Workers

Found by a model testing the clients.

**How it showed.** On a low disk, two long results waited for space. Once the first had waited a retry window, both Python Workers sent no other report until the second had expired too, which takes up to ten minutes by default.

**Cause.** A Worker that was unsure of what it held sent no report until it had read that, and the read waited for every report under way. Java had the same rule.

**Fix.** The read waits only for calls that can claim, and a report that claims is called off once a plain one is beside it. Plain reports go on beside it, but for one whose own outcome is in doubt. A task that the read still lists, though it was reported meanwhile, is not taken up again.

**Cost.** If a recovery gives back just such a task, the Worker notices only at its next check, within 50 s.

**Tests.** `test_a_refused_report_holds_up_no_other_after_one_has_expired`, `test_it_reports_while_it_reads_all_its_tasks`, and two like them in `BusyWorkerTest`.
