# An enqueue that awaited a coming made-up id halted every replica

Topic: Halts and the task board

Found by a model testing the task board. A model testing the core found the second symptom.

## How it showed

An enqueue had a task without an id, a second with the id that was about to be made up for the first, and a third `after` that id.
If the first was cancelled at once, every node halted, also after a restart. If the second would have been, the third was cancelled though the id's task lived.

## Cause

`AwaitedIds` foresees which tasks an enqueue creates. It had a rule of its own for that, and did not know of made-up ids.

## Fix

The forecast and the enqueue share `IdUse`. From level 2, no id is made up that the same request gives, so both tasks are created and the forecast is exact.

At level 1, whatever 0.3.0 survived must keep its answer, and the made-up ids depend on the tickets that the enqueue draws as it goes. So they cannot be planned ahead there.
Only the case that halted changes: a task that awaits the cancelled one is cancelled. The second symptom stays until the level rises.

## Cost

At level 1, one more look-up for each awaited task.

## Tests

`StepsTest`, and `CompatibilityTest` on a disk on which 0.3.0 halted. `ReferenceZone` has learnt the new rule.
The tester's script for the second symptom can no longer set up its collision; `StepsTest` has that story under both versions.
