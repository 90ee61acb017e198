# The dashboard said that work stops which starts

Topic: The dashboard and alerts

Found by a model that used the dashboard in Chromium.

## How it showed

- A recall of 2,400 picks said that it also cancels up to 2,400 other tasks. They had `on_cancelled: "continue"`, and all became ready. A release said that no waiting task would be given out.
- After one zone's resume, the banner and `viewq status` still said that no device is given a task. Somebody could have walked onto a floor where robots moved.
- A search did not say that an aisle was closed if no task named it, or if ten other locks came first.
- The Release dialog called a closed aisle free, and a quarantined task ready for a device.
- Back left a dialog open over another queue. Queues in lists of tasks were no links, and the tile "Longest wait" lost its number.

## Cause

The dialogs were written before `on_cancelled`, capacities and quarantines. Each had its own sentences, so each feature had reached only some of them.

## Fix

One module says each thing, and every dialog uses it. `dependants.js` counts the tasks that are cancelled and those that start, and asks again if either set has grown. `capacities.js` reads the named lock first, then the most shared, and says how many it has not read. `stopped-queues.js` names pauses and quarantines. The banner lists the resumed prefixes, and says that robots may be moving if it cannot read them.

A Release dialog now waits for its locks' capacities, for 3 s at most. With over 2,000 blocked tasks in a zone the dialogs give two bounds, and with over 20,000 the same bound for both.

`true-words.test.js` shows the first four, the link and Back in a real browser. The wording of three older checks followed the dialogs'. The tile has no test.

## Left as it is

A dependant that is enqueued between the count and the write is cancelled or started unannounced. The write's guard covers only the tasks of the wave, and a guard on all their dependants would need a new field in the request.
