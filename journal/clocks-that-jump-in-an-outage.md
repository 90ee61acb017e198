# Wall clocks that jump while every replica is down

Known from the design of [measuring downtime](downtime.md). It is not fixed.

## How it shows

If most wall clocks jump forward in such an outage, a retry inside the window gets 410. If they jump back, a retry after the window still gets its result, and a finished task that a read had
found forgotten can be found again. Nothing is applied twice, since the session's floor outlasts the results.

## Why no fix is possible

Take two power cuts. One lasts a minute, and the clocks gain an hour. The other lasts an hour and a minute, and the clocks are right. Afterwards the disks, the wall clocks and the monotonic
clocks, which begin anew, are the same in both. A retry must be answered in the first and refused in the second, so any rule is wrong in one of them. The same goes for a minute's outage and
an hour's in which the clocks lose the difference. A client's word on its retry's age would tell them apart, but would let a client's wrong clock do the same harm.

Ignoring downtime would never end a window early, but would end it late after every outage, also with right clocks. Where only the processes were down, the machines' monotonic clocks could measure the gap.
That was not built: it does nothing for a power cut, which is when clocks jump, and a container may have a monotonic clock of its own.

## Test

`RetryWindowScenariosTest`: the two tests in which all wall clocks jump are expected to fail, and `howeverWallClocksJumpNothingIsAppliedAgain` passes.
