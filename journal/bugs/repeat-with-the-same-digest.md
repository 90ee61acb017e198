# A differing repeat passed for the same task if their digests were equal

Topic: Exactly once

Known from [the design](../decisions/repeated-ids.md). A model that fixed the task board reproduced it, by counting payloads up until two had one digest.

**How it showed.** The repeat got no `conflict`, so its producer took it for done. By chance that is one differing repeat in four billion.

**Cause.** Payloads were compared only by a digest of 32 bits.

**Fix.** From level 4, if the digests are equal and the task is unfinished, its payload and `reply_to` themselves are compared.

**Cost.** A true repeat reads the stored payload. A new task costs nothing more.

**What is left.** A finished task has dropped its payload, so only a longer digest would help, at four more bytes in every message and row. The first queue of a task that was moved at level 2 was never stored, so its true repeat stays a conflict.

**Test.** `RepeatedIdTest.anUnfinishedTaskDiffersFromARepeatWithTheSameDigest`.
