# The dashboard and the alert ignored broken links

Topic: The dashboard and alerts

Found by a model reading the code, after [the same fault in `status`](status-beside-a-broken-link.md).

**How it showed.** Two followers of a group of three could not reach each other, and the dashboard did not say that the group could take no more failures.
With five nodes, one paused and a link between two others broken, `ViewqGroupsAtRisk` stayed quiet.

**Cause.** Both counted the replicas that are ready under the present sequencer.

**Fix.** A node's report lists whom it suspects, and the overview goes by `Links`, as the commands do. The alert cannot call that class, and no node knows
the others' links. So each exports `viewq_group_suspected_members`, and the rule subtracts the broken links divided by the most at one replica.

**Cost.** One more series for each replica. The rule agrees with `status` for groups of three and five. It would not in larger ones, but a cluster cannot have those.
A node of an earlier release reports no links, so only the other end's word counts.

**Tests.** `SurveyTest.onlyOneEndOfABrokenLinkCounts`, the broken link in the dashboard's `cut-off.isolated.js`, and three cases in `monitoring/alerts.test.yml`.
