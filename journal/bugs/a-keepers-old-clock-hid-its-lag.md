# A keeper whose clock had stood still hid its lag

Topic: Backups, founding and recovery

Found by a model that tried other products' faults on 0.5.0.

## How it showed

A keeper was down for 45 s, and started with the time at which it had stopped, after the site's loss. It gave a lag of 5 s where 48 were true. A backup passed `--max-age`, and the promotion lost a task from 43 s before its `COMPLETE-AT`.

## Cause

A copy saved when it was last complete as a wall-clock time, and read that back by the new wall clock.

## Fix

From level 4 the record also has the boot and its uptime, which give the age within one boot. After a reboot, and after any restart below that level, the lag is unknown until the site, or a keeper that knows, has answered. The copy is still whole.

The cost: a keeper that reboots after the site's loss gives no `COMPLETE-AT`, and a backup from it exits with 4, even if its clock is right.

`StandbyScenariosTest.theLagOutlastsARestartOfTheKeepersAndIsUnknownAfterARebootUntilTheSiteAnswers` shows it. It replaces a test that demanded the wall clock's lag after a reboot.
