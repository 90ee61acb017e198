# A log that was cut short passed for intact

Topic: Old, damaged and misplaced disks

Found by a model testing the storage.

## How it showed

Three nodes of five acknowledged 30 enqueues, and lost power. On two, the newest segment was then truncated by 20 batches. They started as "intact",
made a cold start with the two that had been away, and 20 tasks were gone without a word.

## Cause

A segment's size was taken from its file, so a truncation looked like a torn tail. More generally, only the witness knew where the log should end, and a reboot
clears it. Deleting the newest segments, or zeroing any length of the log's end, passed in the same way.

## Fix

- A segment's header now holds the size that it was prepared with (log format 2). A shorter file is damage.
- The file `synced` notes each batch once that is durable, and is itself synced within about 100 ms. A log that ends before it is damage.
  This covers missing segments, zeros, and the part by which a segment has grown. [old-disks.md](../decisions/old-disks.md) has what remains.
- A segment of an earlier release counts as cut short if its size is not a multiple of 8, or if it ends inside a batch and is smaller than it can have been
  prepared, going by the settings and its neighbours. A cut exactly between two batches cannot be told from a file that has grown. From the first start of this
  release, `synced` covers those segments too.

## Cost

One more write of 32 bytes before each acknowledgement, to the page cache, and up to ten more syncs a second that no answer waits for. Earlier releases refuse the new segments.

## Test

`StartupTest`: `aLogThatIsCutShortIsDamageEvenWithNoOtherEvidence`, the two on logs of an earlier release, and the three on what the mark shows.
`LogCrashTest` shows that no crash or power cut makes an intact log look short.
