# A standby behind a poor uplink

At 5,000 operations a second, behind 90 ms, 20 Mbit/s and 1% loss, a standby's lag was 0.6 to 0.7 s at p99. The target is 1 s.

## Method

`viewq bench --scenario standby --servers 3 --trials 3 --duration 12s --warmup 25s --backlog 100000`, at cd37013b, on an otherwise idle virtual machine with 32 cores and Linux 6.18.
It ran both sites' three nodes, the 6,000 devices and the link, which loses packets each way. The site had 8 groups, payloads of 200 bytes and TLS. The standby had three keepers, BBR and `--mbit 12`.

The lag is what a keeper reports, asked every 37 ms. The simulator checks that this never understates it. Rates include headers, repeated packets and the nodes' heartbeats. There was one run.

| | trial 1 | trial 2 | trial 3 |
|---|---|---|---|
| Lag, p50 | 368 ms | 380 ms | 390 ms |
| Lag, p99 | 619 ms | 626 ms | 739 ms |
| Longest lag | 724 ms | 710 ms | 790 ms |
| Uplink while it keeps up | 6.9 Mbit/s | 6.8 Mbit/s | 6.9 Mbit/s |
| Catching up after a stall of 12 s | 17 s at 11.5 Mbit/s | 14 s at 12.6 Mbit/s | 15 s at 12.4 Mbit/s |

The first copy took 109 s at 11.9 Mbit/s, while the load went on.

## Not measured

- The site's claims with and without a standby, on an idle machine. The target is a p99 within a tenth. Four runs on a busy machine cannot tell: with a current standby it was 13% to 503% of that without, and in the last run 50, 18 and 69 ms against 23, 26 and 17.
- A kernel without BBR, a real uplink, or one that others use too.
- A standby with a full disk. The simulator shows that the site does not wait for one.
