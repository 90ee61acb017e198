# A word about one site's old nodes covered all sites

Topic: Commands

Found by a model that followed the leads of earlier testers.

## How it showed

One site was cut off and promoted, and its old node still served. Another was removed with `--discard`, which ended by advising `viewq resume --old-nodes-stopped`. That vouched for both, and two robots held one task.

## Cause

`OldNodes` gave the word for every unfenced site among the groups to be resumed.

## Fix

The word covers only the site that `--site` names, or the one whose name the given zone has or begins with. If any other site is unfenced, nothing is resumed, and the refusal gives the command for each. `remove-site` and `recover` advise that command.
A script that gives `--old-nodes-stopped` alone must add `--site`.

## Test

`RemoveSiteTest.aDeadSiteNeedsDiscardAndItsNodesStopIfTheyReturn`.
