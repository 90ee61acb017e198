# A replayed extension told a replaced robot that it could move

Topic: Leases, sessions and time

Found by a model testing the clients.

**How it showed.** A robot lost its Wi-Fi between an `extend` and the answer. A spare started under the same worker's name, and resumed the task. The first robot came back, its `extend` succeeded, and it drove on towards the spare's pallet.

**Cause.** A superseded session's operations replay, and `revoked` asked only whether the claim still stood. The spare has the same worker and token.

**Fix.** A replayed `extend` names its task in `revoked` also if its session has been superseded. The audit of a fault run requires that.
A replayed claim stays as it was: a robot that has rebooted replays or resolves it to learn what it holds, and one that was replaced is stopped by the `extend` before it moves.

**Cost.** A program that opens a new session while its own `extend` is under way can get `stale_token`, and finds the task in `held`. No log entry changes its meaning.

**Tests.** `RetriesTest.andThatAnotherDeviceHasTakenItsWorkersName` and `AuditTest.catchesAReplayedExtensionThatHidesItsSuccessor`.
