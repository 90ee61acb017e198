# A recovery started groups empty without saying so

Topic: Backups, founding and recovery

Found by reading the code. The manual warned of it, but the command did not.

## How it showed

After a start on a wrong data path, or a restore that skipped a group's nodes, the groups wait, and their status named `viewq recover`.
That command spoke only of operations that missing nodes might hold, and then started the groups with nothing. It also recovered the
directory, which it had not listed.

## Cause

An empty log was a log like any other to `FlushRules`, and the nodes did not say what their logs held, so the command could not tell.

## Fix

`GET /v1/node` gives `log_end` for each replica that holds anything of its group. The command lists, for each group and for the directory,
the node that it goes on from, and names each of them to the nodes. If any has no data, it changes nothing unless it is given `--start-empty`:
one empty group suggests a wrong path, and then the others would lose their newest operations too. A replica enforces the same
(`Consent.mayStartEmpty`), so a plain `POST /v1/node/recover` is as safe. The status now names the option, and says what it gives up.

## Cost

A script that begins again on empty disks needs the new option.

## Tests

`SurvivorScenariosTest.startingEmptyNeedsItsOwnConsent`, `NodeTest.anOperatorCanBeginAgainOnEmptyDisks` and `RecoverCommandTest`.
