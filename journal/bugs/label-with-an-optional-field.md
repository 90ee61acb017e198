# One unchanged line let a labelled import double the others

Topic: Import

**Found by** a model that tested the [check of a label's columns](label-with-other-columns.md) on real processes.

**How it showed.** Twenty JSON lines became 39 tasks, with exit code 0, after a field that one line lacked was renamed or added.

**Cause.** A label was refused only if all the file's sets of names were new, and that line kept its set.

**Fix.** One new set is enough. A queue now forgets a label with all its sets, or the rest would refuse the label's own file.
Refusing only if an earlier set has also gone would miss the added field. Two assertions that required a partly new file to pass now require its refusal.

**Cost.** A row that really is new is refused too if it has a new set of names. It must be imported alone, under another label.

**Tests.** `ImportOutcomeTest.aRenamedFieldThatOneLineLacksAddsNothing`, and `ImportLabelsTest`.

Other edits still doubled rows, so [a count of the label's tasks](label-counts-its-tasks.md) has replaced this fix.
