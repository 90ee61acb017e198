# Importing a file exactly once

An import can be interrupted at any point, and people then run it again. The cluster already skips an id that is
taken, so the problem is the rows that have none.

| id of such a row | why not |
|---|---|
| A hash of the row | Two equal rows, such as two picks from one bin, become one task |
| The file's name and the line | Tomorrow's `orders.csv` is dropped as already there |
| A hash of the rows so far | It could be sent as it is read, but a new file that begins like an old one loses that beginning |
| Made up, with progress kept in a local file | A crash between an answer and its note duplicates a batch, and a pipe has no identity |
| **A hash of all rows, and the row's number** | Chosen |

That needs the whole file before the first task is sent. It also means that mending a bad row makes a new file, so
no task may be sent until every row is known to be good. The checked rows wait in a temporary file, which treats
pipes and files alike. The price is that checking and sending do not overlap.

## Numbers

All were taken on 12 cores that other work kept saturated, so only the CPU times mean much. Rows were about 240 bytes of
JSON Lines, in 256 zones.

| part | CPU for each task |
|---|---|
| Checking, spread over the cores | 9 to 10 µs, with the JVM's warm-up |
| Checking and sending | 12 to 16 µs |
| Each of five nodes on the same cores | 28 µs |

The nodes set the pace, at 22,000 tasks a second. [Bulk load](bulk-load.md) has the later work.

The first window counted only bytes. With tasks of 22 bytes, an import that had 101,000 answers when it was
interrupted turned out to have added 436,000 tasks. Each task now also weighs 256 bytes.

## The command's start-up

`viewq task` took 1.2 s of CPU. Giving picocli only the command that was named, not all thirty, made that about 0.8 s.
A dynamic class-data archive gained little, and an ahead-of-time cache trained on `--help` gained nothing. One trained on
real commands gains a tenth or so for `task`, and a quarter for `status`. It takes seconds to build and needs a node to
talk to, so `viewq warm-up` builds it on request, not at first use.
