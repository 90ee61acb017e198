# Reading and writing less in a deep backlog

Topic: Tasks and storage

## The problem

On five nodes under the saturated warehouse load, RocksDB's look-ups took 15% of all CPU time, and over a third of that found nothing.
Blocks of events filled the busy groups' caches every few seconds, and each write-back for room stored all held tasks and sessions singly.

## The design

- A Bloom filter of each group's stored keys spares RocksDB the reads that would find nothing (`KeyFilter`).
- Blocks of events and finished tasks go to the store as they fill.
- Pages of hashes no longer share the filters' cache, which they filled.
