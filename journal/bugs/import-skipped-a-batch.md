# An import skipped a batch, and could not be finished

Topic: Import

**Found by** a model testing the operator's tools.

**How it showed.** A row waited for a completed task, which was forgotten between the import's check and that row's batch. The batch was refused, and 20,000 later rows went in ahead of it. A second run was refused whole.

**Cause.** Later batches were already under way. And the check demanded the `after` even of rows that were in.

**Fix.** An id that the check finds completed is left out of `after`. A batch that still waits for a task outside itself has no other of its zone behind it, so a refusal stops the import in order, and names the id.
An unknown id is an error only in a row that has yet to be added.

**Cost.** A file of steps sends about one batch to a zone for each round trip. The check's reads now go 64 at a time, and not singly.

**Tests.** `ImportFailureTest`.
