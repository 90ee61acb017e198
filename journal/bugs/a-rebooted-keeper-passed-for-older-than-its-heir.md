# A rebooted keeper passed for older than its heir

Topic: Backups, founding and recovery

Found by a model that read the rule for heirs beside the one for unknown lags, and then ran it on real processes. One of two keepers was off while the site worked. The site was destroyed, the other keeper's machine rebooted, and the standby was cut to one keeper. It had all 10,100 confirmed tasks at the loss, and the promotion had 400. Nothing was set aside.

**Cause.** Two earlier fixes met. An heir counted as level if its time was within a second of the former keeper's. A keeper that has rebooted does not know its time, and gives one of 41 years ago, which errs on the safe side everywhere else. Below level 4 any restart does that, and at level 4 a restart still gives a time that is up to 10 s early.

**Fix.** The heir must also have the last entry that the former keeper had at some survey of the last second. That needs no clock. Refusing only unknown times would have left the 10 s. The rule on times stays, for a former keeper that has only just installed a snapshot.

**Cost.** A keeper remembers a second of each other keeper's answers, which is six at most.

**Test.** `CustodyScenariosTest.aKeeperThatHasRebootedAndKnowsNoTimeStillWaitsForAStaleHeir`. The planted bug `fresh-snapshot-counts-as-filled` now takes both rules out.
