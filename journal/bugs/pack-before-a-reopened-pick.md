# A pack went before a pick that a resend had reopened

Topic: Exactly once

Found by a model that tested steps against an exact model of the board. It takes no fault.

**How it showed.** A pack had `on_cancelled: "continue"`, and one of its picks was cancelled. The order was sent again with `reopen_cancelled`. The pick was made anew, the pack was called a plain repeat, and it was given out while that pick was ready. `import --reopen-cancelled` exited with 0.

**Cause.** `RepeatCheck` compared the ids in `after`, and never asked whether one now belongs to another task.

**Fix.** From level 4 a repeat conflicts if its `after` names an unfinished task to which the stored task has no link. That also covers a step that was forgotten and made anew. At any level, `import` refuses such a file before it adds anything.
Linking the pack to the new pick was not chosen: a repeat changes nothing, and the pack may be ready or held by then.

**Cost.** One look-up for each id in a repeat's `after`. A new task costs nothing more.

**Tests.** `ReopenedStepsTest`, `ImportOutcomeTest.aPickIsNotReopenedBehindItsPack`. `ReferenceZone` has the new rule. The audit of fault runs accepts either answer in this one case, since a history does not tell level 3 from level 4.
