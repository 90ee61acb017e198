# `status` promised a spare failure beside a broken link

Topic: Commands

Found by a model testing the operator's tools.

**How it showed.** Two of three nodes could not reach each other, and the third sequenced every group. `status` said that each could take one more
failure. No group served once the third was stopped.

**Cause.** It counted the replicas that are ready under the present sequencer. Only [`can-stop`](can-stop-beside-a-full-disk-or-a-broken-link.md) asked about links.

**Fix.** `/v1/node` lists the neighbours that a node suspects, in place of the checkup, which makes the disk sync. Both commands go by that list, through `Links`.

**Cost.** Like `can-stop`, it errs towards fewer spare failures.

**Tests.** In `AdminCommandsTest`, `statusCountsOnlyOneEndOfABrokenLink` and `statusCallsNoServingGroupWaitingForItsBrokenLinks`.
