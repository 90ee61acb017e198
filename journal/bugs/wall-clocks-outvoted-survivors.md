# Wrong wall clocks outvoted replicas that had kept running

Topic: Leases, sessions and time

Found by a model testing sessions and time.

**How it showed.** Three of five machines rebooted with clocks an hour ahead. A retry got 410 ten seconds after its original, though the other two had never stopped.

**Cause.** Downtime was what a majority of the readings showed, whichever clock they came from.

**Fix.** It is never more than a replica that kept running has counted.

**Cost.** If every such replica was suspended meanwhile, windows end late.

**Test.** `RetryWindowScenariosTest.afterMostMachinesRebootedWithClocksThatAreAhead`.
