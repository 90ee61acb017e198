# A recovered group could serve before the directory had the operator's maps

Suspected by a model reading the code.

**Cause.** If the directory had no majority, `recover` recovered the zones' groups alone, though the maps under `--cluster` knew of more revocations or sites than the nodes.
Those groups served as soon as the directory was recovered, a moment before it got the maps. And a directory that already served was never given them, as after an interrupted `cluster recover`.

**Fix.** `recover` refuses until the directory can have the maps first. That costs nothing, since no recovered group serves without it. `cluster recover` also gives them to a directory that serves.

**Not closed.** A group that was recovered without those files still has that moment.

**Tests.** In `ForgetfulDirectoryTest`, `noGroupIsRecoveredAheadOfADirectoryThatMustFirstHaveTheFiles` and `filesThatAreFoundAfterTheRecoveryCanStillBeGiven`.
