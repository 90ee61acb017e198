# A command called a refused operation unknown

Topic: Commands

Found by a model testing the commands.

## How it showed

On a full disk, `viewq enqueue` exited with 5, "outcome unknown", though the node had answered `disk_full`.

## Cause

The client tries again after that refusal, and any operation that meets its deadline is reported as unknown. The command then closed the client before that had resolved it.

## Fix

The command resolves the operation itself. It prints the result if there is one, and exits with 4 and the last refusal if there is none. It exits with 5 only if that fails too.

On a real full disk that was not enough. A second run resolved the operation and then sent it again to fetch the verdict, and the node refused that copy for its disk too, for as long as it stayed full.
The Java client now reports `OPERATION_ABORTED` from the `resolve` itself.

## Cost

Where the group is down, a command takes 2 s longer to exit with 5.

## Test

`ZoneCommandsTest.anOperationThatWasRefusedUntilTheTimeoutIsNotCalledUnknown`, and `RunningAgainTest.aFullDiskDoesNotHoldUpTheNewsThatAnOperationWasAborted`.
