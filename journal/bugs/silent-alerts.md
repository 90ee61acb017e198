# Alerts that stayed silent

Topic: The dashboard and alerts

Found by a model testing certificates that expire, and by reading the rules.

| how it showed | cause | fix | test |
|---|---|---|---|
| An intermediate certificate ended while the metric showed a year to go | It read the node's own certificate only | It follows the signatures up to the authority, and takes the first end. Of several issuers, the longest-lived counts | `RenewalTest.theExpiryIsThatOfTheFirstToEndInTheChain` |
| `ViewqGroupsNotServing` resolved itself six hours into a total outage. It did the same for one group whose nodes were all down | It knew of a group only from the last six hours of its series | It also compares the groups that serve with `viewq_groups`, which every node gives, and fires if no node can be scraped | `monitoring/alerts.test.yml` |

A rule that remembers groups for ever was rejected: it would never stop firing for a cluster that was made anew with fewer groups. The fix costs nothing.
