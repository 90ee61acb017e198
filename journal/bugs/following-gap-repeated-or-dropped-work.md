# Following `gap` repeated work, dropped changes and doubled a reply

Topic: Backups, founding and recovery

Found by models that tested the standbys of 0.5.0, and that followed the manual's drill.

## How it showed

| in the gap | after the manual's steps |
|---|---|
| A task was enqueued and completed | Its id was free, and a recurring enqueue had it done again |
| `update --add-after` | The pack was given out before the rest was picked |
| A task with `reply_to` was completed | The producer got the exported reply and a new one |
| A delayed task was enqueued | It was given out at once |
| A new task was claimed and recalled | It ran again |

## Cause

Conflicts went by a list of kinds of event, and the old node sent a task only for some of them.

## Fix

The old node sends each event's task, and `GapConflicts` compares the two sides. The new conflicts are `changed`, `finished` and `settings`, which shows a queue's lost pause. A reply whose task is on the new side is not exported. A delayed task's line has the rest of its delay, a recalled task has a file of its own, and blocked tasks come after their earlier steps.

The comparison is still shown beside events, one at a time. Listing each task once would need a set of all tasks in the gap, which a site that is cut off for a day can make larger than the command's heap.

A finished task keeps no payload, and no verb makes a finished task. So its id is taken by a stand-in, in a queue that no device serves, and a repeat is told `conflict` where the old side would have said `completed`.

An old node of 0.5.0 sends no tasks, so each of its updates, requeues and releases of a task that is open here counts as `changed`.

`GapTest.everyDifferenceIsAConflictAndMendingThemLeavesNone` shows it.
