# A row whose mistyped queue came in a later run was doubled

Topic: Import

Found by a model testing the clients.

**How it showed.** A labelled file gained a row with a mistyped queue, and was imported again. Once the queue was corrected, a third import succeeded, and the row was in both queues.

**Cause.** A queue noted how many queues its label's file had only when it got a task. The second run gave the right queue none, so it never heard of the mistyped one.

**Fix.** A batch that adds nothing still raises that count (`ImportLabels.add`).

**Cost.** One more read for each such batch.

A second model sent the mistyped row [in a file of its own](label-in-a-queue-left-out.md).

**Test.** `ImportOutcomeTest.norDoesOneThatCameInALaterRun`.
