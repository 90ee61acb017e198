# The Java client's alarm piled up timers

Topic: The Java client

Found by reading the code.

## How it showed

It was not seen in use. A busy client with long deadlines would gain up to a hundred timers a second, each kept until its deadline, and a closed client stayed reachable through them.

## Cause

Each review set the alarm for the first deadline and then brought it forward, and the loop could not cancel a timer.

## Fix

Timers can be cancelled, and an alarm has one at most.

## Cost

None that was measured.

## Test

`AlarmTest`.
