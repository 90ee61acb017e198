# Importing a file exactly once

Topic: Tools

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

## Files that were misread

Five small files imported with exit status 0 and lost their locks or their first order: semicolons with one comma in a
heading, misnamed columns, invisible spaces in a lock, no header, and a warehouse's own column `Zone`. The first version
printed the payload's columns so that a misspelt one would be noticed. Nobody reads that in a script.

The rule now is to read a value as meant only where one reading is sensible, and otherwise to refuse with the option
that settles it. A wrong refusal costs one more run. A wrong reading sends two robots to one pallet.

| question | not chosen | chosen |
|---|---|---|
| `Pallet Lock` | Map it silently. `Door lock` and `Order ID` may well be payload, and one order has many picks. | Refuse, but only if the field has no column. |
| What is a near miss? | Edit distance alone: `block`, `dock`, `clock` and `done` are one letter from a field. | Short names must keep their first letter, or have the same letters. `Product ID` and a few others are known to be payload. |
| `--zone` beside a column `zone` | Refuse any disagreement. The manual has always allowed the option as a default for empty cells. | Refuse if no row would go to the option's zone. A `Zone` column of freezers with an empty cell passes, and only the printed zones show it. |
| `NULL` as a lock | Refuse. Every database export would need an option. | Read as empty, and count it. Words that may be real, such as `TBD` or `empty`, are refused. A first list had `empty` and `leer` as placeholders, which are plausible names of a queue. |
| `P1` beside `p1` | Fold the case. Devices compare names exactly, and nothing says which spelling they use. | Refuse. |
| Look-alike letters | ICU's confusables: a large library for one check. | NFKC, dashes, and a row of Cyrillic and Greek letters. |
| An 18-digit barcode that ends in `000` | Refuse the row. One good barcode in a thousand ends so. | Refuse if every long number in the column does. |
| No header | Require a field's name. `sku,qty` is a good file. | Refuse if headings are shaped like the values below them, or if nothing shows that they are labels. A table of words under unusual headings needs `--header-line 1`. |

Second spellings of a lock are found as repeated ids are, with eight bytes a row: 48 bits of the hash of how the name looks,
then 16 of how it is spelt. After a sort, only neighbours that differ in the last 16 need a second look, so a
file in which many rows share a lock is not read twice.

### What it costs

Taken on 32 cores with a load average of 30 to 70 from other work, old and new alternately. Rows were CSV of about 200
bytes in 256 zones, each with an id and a lock.

| run | before | after |
|---|---|---|
| A million rows into one node, seconds | 10.5; 8.7; 8.5; 8.1 | 7.4; 9.0; 9.3; 9.6 |
| Only checking them on two cores, CPU seconds in user mode | 11.0; 11.4; 11.7 | 13.7; 13.3; 11.4 |
| The same, once cells that need no escapes were copied whole | 11.0; 10.2; 10.1; 11.0 | 11.3; 12.9; 12.3; 8.7 |
| The same, with placeholders matched by a pattern, as now | 10.3; 11.3; 8.5 | 11.7; 12.5; 11.0 |

The profile gave the new checks about an eighth of the samples. Counting rows by queue was dear at first because
the one thread that takes rows in order missed its cache on each row's own strings, so rows now share one `Destination`.

### `--json` and `-Xmx768m`

The launcher gave the importer `-XX:MaxNewSize=768m`. With a heap no larger, the JVM warned, and left the old generation
512 KiB. The young generation is now a share of the heap. The deeper cause is that the JVM's log and its own messages go to
standard output by default, for every command, so the launcher sends both to standard error.
