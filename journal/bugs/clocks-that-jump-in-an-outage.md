# Wall clocks that jump while every replica is down

Topic: Leases, sessions and time

Known from the design of [measuring downtime](../decisions/downtime.md). It is fixed where the machines have not rebooted.

## How it shows

If most wall clocks jump forward in such an outage, a retry inside the window gets 410. If they jump back, a retry after the window still gets its result, and a finished task that a read had
found forgotten can be found again. No operation is applied twice, since the session's floor outlasts the results.
But a model testing the clients showed, with clocks two days ahead, that finished tasks are [forgotten by the same measure](finished-ids-outlast-downtime.md): an id was taken again, and its task done twice.

## The fix

A replica notes its machine's boot id and uptime beside its wall clock. In the same boot it measures downtime by the uptime, which nobody sets. A virtual machine that was frozen counts too little, which is the harmless way.
A second model showed that a container can have its host's boot id and an uptime of its own; `SystemClock` now notices that (`SystemClockTest`), and the wall clock is used.
A replica's state has version 2 for this, and an anchor costs three small reads of `/proc`.

## Why no fix is possible after a reboot

Take two power cuts. One lasts a minute, and the clocks gain an hour. The other lasts an hour and a minute, and the clocks are right. Afterwards the disks, the wall clocks and the monotonic
clocks, which begin anew, are the same in both. A retry must be answered in the first and refused in the second, so any rule is wrong in one of them. The same goes for a minute's outage and
an hour's in which the clocks lose the difference. A client's word on its retry's age would tell them apart, but would let a client's wrong clock do the same harm.

Ignoring downtime would never end a window early, but would end it late after every outage, also with right clocks. Ignoring it for finished tasks alone would answer a recurring id with `created: false`, and that task would never be done.

## Test

`RetryWindowScenariosTest`: `afterARestartOfEveryProcessWhileAllWallClocksJumped` fails without the fix. The two tests in which all wall clocks jump in a power cut are expected to fail, and `howeverWallClocksJumpNothingIsAppliedAgain` passes.
