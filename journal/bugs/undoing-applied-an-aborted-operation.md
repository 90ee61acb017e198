# An undoing of a promotion applied an aborted operation

Topic: Backups, founding and recovery

Found by reading, when [recoveries were mended](recovery-applied-aborted-operations.md), and then shown on six real processes by a model that tested the recoveries.

## How it showed

A site's sequencer was cut off, and logged a cancel. The other two nodes resolved it as `aborted`, and lost their disks. The standby was promoted, and had the task ready.
The three nodes came back, two of them empty. `viewq standby promote wh --to wh` exited with 0, and the confirmed task was cancelled. `gap` did not list it.

The run without the cancel showed a twin. The one disk was behind the standby, so the undoing dropped a confirmed task that the host had, and needed no `--force`. `gap` listed that one.

## Cause

A fenced replica applies its whole log, so that `gap` can list it. The undoing goes on from that state, so the recovery finds no tail to leave out.
And the check for lost work counted only the host's events since the promotion, as if the old side always had the rest.

## Fix

The command refuses the undoing, also with `--force`, if most of a group's old disks are missing and the others go beyond what they know to be stable, or end before what the promotion has kept. The group serves at the host, so `gap`, `discard` and `switch` bring it home with nothing applied that was aborted.
It costs the command one more question to each old node. A false alarm, in which the old disks are there, is undone as before.

## Tests

`UndoFromOneDiskTest` shows both refusals, and the way home.

## Still open

If the host is lost too, the old disk is the only copy, so the command goes on from it, tail included. Leaving that out needs a fenced replica that keeps its stable state apart, which was too large a change for this release.
To see it, follow the steps above, with the directory on other nodes, and stop the host's nodes before the undoing. `UndoFromOneDiskTest` asserts that wrong outcome, as a `@KnownIssue`.
