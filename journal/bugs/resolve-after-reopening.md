# Resolve failed after a restart, and old results hid lost tasks

Topic: Leases, sessions and time

Found by a model testing the clients.

## How it showed

A device saved an ID, died before sending it, opened a session and resolved the ID. It got `session_superseded` instead of "did not happen", on every interface.
And a replayed `extend`, or a resolved claim, looked like a success though another robot held the task by then.

## Cause

`resolve` took only an earlier abort for an outcome, unlike the look-up. `revoked` was worked out only for replayed claims.

## Fix

`resolve` says `aborted` for a superseded session too. A replayed `extend`, and the `resolve` or look-up of a claim, have `revoked`.
Answering such an `extend` with `stale_token` would also protect programs that ignore `revoked`, but a retry must get its original result.

## Cost

None. The audit of a fault run now lets that abort outlast the retry window, as `session_superseded` does.

## Test

`OpeningTest.aNewSessionInheritsClaimsAndSupersedesTheOld`; in `RetriesTest`, `aReplayedExtensionSaysThatItsTaskWasTakenAway` and the two after it.
