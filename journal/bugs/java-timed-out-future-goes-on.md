# A call went on after `orTimeout`

Topic: The Java client

Found by a model testing the clients.

## How it showed

A waiting claim whose future had failed by `orTimeout` took a task three seconds later, and nobody was told.

## Cause

Only `cancel` stopped the call. `orTimeout` and `completeOnTimeout` complete the future instead.

## Fix

Any completion from outside acts as a deadline, so the operation is resolved.

## Cost

None.

## Test

`CallTest.aFutureThatIsEndedFromOutsideEndsItsCall`.
