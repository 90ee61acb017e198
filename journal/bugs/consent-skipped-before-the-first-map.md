# `recover --yes` needed no consent just after an interrupted recovery of the directory

Topic: Backups, founding and recovery

Found by a model testing the operator's tools.

**How it showed.** A site was away. `cluster recover` was interrupted, and `recover --yes` followed within 4 s. It recovered a group without `--without-absent-groups`, and a second robot got a task that was held at the site.

**Cause.** The directory serves at once, but marks the unheard nodes only in its first map, once it has waited for them. The command went by a node's older copy.

**Fix.** If the directory serves and some group cannot be asked, the command takes the marks from the directory's answer to an empty change. Without an answer it needs the consent.

**Cost.** A few seconds in that case, and 20 if the directory does not answer.

**Test.** `ForgetfulDirectoryTest.theConsentIsNeededAlsoBeforeARecoveredDirectoryHasMadeItsFirstMap`.
