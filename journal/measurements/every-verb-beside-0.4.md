# Every verb and bulk loads beside 0.4.0

## Verbs

```sh
bench/wide --walks --loads --scale 0.2 --rounds 10 --doors java,http --launcher BUILD/viewq
```

Each figure is the geometric mean, over shapes, of the new build's median wait divided by 0.4.0's. There was one pair of runs on each of two machines with 32 cores.

| | a busy machine, 11 shapes | a quiet one, the first 7 |
|---|---|---|
| Java; HTTP | 0.89; 0.90 | 0.94; 0.98 |
| The best verb | `update`, 0.81 | `cancel`, 0.86 |
| The worst verb | `enqueue`, 0.96 | reading a worker, 1.09 |
| The worst shape | large batches, 1.27 | one device alone, 1.22 |

Large batches had 0.76 on the second machine, and one device 0.92 on the first. So the noise is larger than any difference, and no verb stands out to be mended. One request at a time mostly waits for syncs and wake-ups, which did not change.
Waking one of many idle claims took 12 ms against 7.4, and ran only on the busy machine. "Nothing is slower" is neither shown nor refuted.

## Bulk loads

One node and its loader shared two cores, with 400,000 tasks in 256 zones. In `steps`, every second row waits for the one before.

| thousands of tasks a second | 0.4.0 | `8c462faf` | with the wider window |
|---|---|---|---|
| The Java client | 101 | | 141 |
| `import` | 36; 23; 32 | 31 | 27; 23; 28 |
| `import` of steps | 18; 19 | 15 | 19; 15 |

`import` now [reads each row that has an `after`](../decisions/earlier-steps.md) before it sends anything, and did so 64 at a time. That window now doubles with each round trip, up to 2,048 reads or about 4 MiB of the largest task seen.
It should help where reads wait for other nodes. **Here, where two cores were the limit, no gain shows above the noise**, and steps take up to a quarter longer than in 0.4.0, not twice as long.

A plain `import` was slower in two pairs of three, with about the same CPU on the node. **That was noise.** These later runs have 0.4.0 and `c9fd831f`, the last with counters added:

| | 0.4.0 | new |
|---|---|---|
| Checking 600,000 rows with `--dry-run`, on two quiet cores, s | 4.7; 5.3; 6.2 | 5.0; 5.4; 5.6 |
| Importing them into one node, both builds at once on two busy cores each: the importer's and the node's CPU-s | 11.9 and 15.4 | 12.4 and 14.4 |
| Importing 1.5 million into five nodes on 32 calm cores, thousands a second. The first of each is cold, and the time ran out in 0.4.0's third | 166; 207 | 177; 213; 217 |

On two cores the compiler takes about two fifths of both processes, and one build's runs differ by more than the builds do. Less inlining and huge pages for the importer gained nothing that showed, and the quick compiler alone took twice as long.
