# A restore with the printed options deleted events

Topic: Backups, founding and recovery

Found by a model testing the operator's tools.

## How it showed

A cluster kept events for seven days. Restored with the options that `backup --check` printed, it deleted all that were over a day old.

## Cause

The manifest had `keep_finished`, but neither `keep_events` nor `retry_window`.

## Fix

It has both, and `--check` prints those that are not the defaults. `restore` refuses a node that would keep events for less time. It accepts another retry window, since no remembered result outlasts a restore.
`init` takes the last of repeated values, so a script that already adds its own goes on working.

A backup of 0.3.0 has neither, and both commands say so. Its rows show how old its oldest events were (`EventsRow`). If that is over a day, it is printed and required in the same way.

A backup also lacked its groups' levels, so 0.3.0 would restore rows that it cannot read. Each frozen group now has its level, a manifest with one above the first has version 3, and `restore` refuses a cluster that begins lower.
The level is under the answer's checksum, so the `viewq backup` of 0.3.0 fails at level 2, though it blames damage on the way. Refusing all readers that send no new header would have been clearer, but breaks programs that use the documented paths.

## Tests

`WholeBackupTest.aRestoreKeepsTheSettingsAndTheLevel`, `EventsTest.theStoredRowShowsHowLongEventsWereKept` and `BackupPagesTest.aReaderThatKnowsNoLevelsFindsTheChecksumWrongAboveTheFirst`.
