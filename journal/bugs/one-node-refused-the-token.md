# One node that refused the token stopped `status` and `can-stop`

Topic: Tokens and certificates

**Found by** a model testing the operator's tools.

**How it showed.** While the signing key was being replaced, both commands exited with 6 and named no node.

**Cause.** Any one node's refusal was taken for the cluster's, at the first contact and in the survey.

**Fix.** These two commands try the other nodes, show such a node as `refuses the token`, and never count it as ready. If it sequences,
its followers' views say so. They fail as before unless the other nodes show that every group serves: going on while any one node answered called serving groups stopped, as a model testing the fix showed.
`recover` still stops at any refusal, since it would
otherwise go on without a running node's log. `views --group` and the first contact of other commands are unchanged too.

**Cost.** With a bad token, the two commands wait for nodes that are down before they fail.

**Tests.** `SecureClusterTest.aNodeWithAnotherSigningKeyIsShownAsRefusingAndNeverReliedOn` and `ChangingClusterTest.statusCallsNoGroupStoppedWhoseNodesOnlyRefuseTheToken`.
