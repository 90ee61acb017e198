# A recovered group could serve before the directory had the operator's maps

Topic: Backups, founding and recovery

Suspected by a model reading the code.

**Cause.** If the directory had no majority, `recover` recovered the zones' groups alone, though the maps under `--cluster` knew of more revocations or sites than the nodes.
Those groups served as soon as the directory was recovered, a moment before it got the maps. And a directory that already served was never given them, as after an interrupted `cluster recover`.

**Fix.** `recover` refuses until the directory can have the maps first. That costs nothing, since no recovered group serves without it. `cluster recover` also gives them to a directory that serves.

**The rest.** A group that had been recovered without those files still had that moment, and took a token that they revoke. Both commands now leave the maps with the directory's nodes before they order its recovery, and its first map includes them.
A node that has yet to hear of revocations takes such a map too, since the directory judges its token. That costs the command up to 3 s for each map that knows more. Nodes of 0.3.0 keep none.

**Tests.** In `ForgetfulDirectoryTest`, `aGroupThatWasRecoveredWithoutTheFilesNeverTakesATokenThatOnlyTheyRevoke`, `noGroupIsRecoveredAheadOfADirectoryThatMustFirstHaveTheFiles` and `filesThatAreFoundAfterTheRecoveryCanStillBeGiven`.
