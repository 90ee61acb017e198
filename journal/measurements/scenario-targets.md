# The bench's scenarios and their targets

These were the targets during the work on 0.5.0. `viewq bench --scenario NAME` prints the present ones. Sizes marked * shrink with `--devices`.
The next trial begins once the node has regained 95% of its connections and 90% of its requests.

| scenario | what happens | targets |
|---|---|---|
| `silent`, `killed` | The busiest sequencer's node is frozen with SIGSTOP and resumed, or killed and started again | Longest wait: median 60 ms, worst 150 ms |
| `silent-python` | It is frozen, with ten Python clients and ten devices of the HTTP recipe in its busiest group | For those: 250 ms, 400 ms |
| `killed-many-groups` | It is killed, with 640 groups | 400 ms, 600 ms |
| `sigterm`, `rolling-restart` | It, or each node in turn, gets SIGTERM and is started again | 80 ms, 200 ms; no error; no takeover |
| `rolling-upgrade` | The same, from the build of `--launcher` to this one. One node goes back and forward again, and the level rises | 300 ms; no error; no takeover |
| `all-restart`, `power-cut` | All nodes are killed at once and started again. In a power cut they also lose their witnesses and their cached files | 10 s; 15 s |
| `slow-cpu`, `slow-disk`, `distant`, `lossy`, `slow-link` | It runs a tenth of the time, gets 20 disk writes a second, is 300 ms further from all, loses 10% of its packets, or can send half of what it did | Worst 250 ms; after 5 s, p99 within twice normal; two changes of sequencer in a group, or four with `slow-link` |
| `follower-killed`, `follower-slow-disk` | A follower of the busiest group is killed, or held to 20 disk writes a second | That group's p99 within 1.5 times normal |
| `two-silent`, `successor-killed` | The sequencer is frozen, and its successor is frozen too, or killed as it takes over | 400 ms, 700 ms |
| `thin-links` | Each node can send its peers 20 Mbit/s, and batches of 1 MB go to the busiest zone, one and then two at a time. Give it `--devices 1000 --rate 500` | Other devices 300 ms; no takeover; with one at a time, no error |
| `stampede-spread`, `stampede-one-node`, `stampede-one-group`, `stampede-waiting` | The sequencer is killed with 8,000* HTTP devices on it, which all connect elsewhere at once | All answered in 1.3 s; others' p99 100 ms; one flush |
| `stampede-standby` | The same, but all have a standby at one other node | All answered in 450 ms |
| `flush-backlog` | It dies with 50,000* enqueues sent and not yet ordered | New view in 50 ms; all answered in 0.5 s, in order; one flush |
| `dedup-growth` | Peak load for three retry windows | Memory and results on disk stay level |
| `rebuild` | A node with 20 million* tasks is wiped, and another is killed halfway | Ready in 60 s; p99 within twice normal; worst 500 ms |
| `zone-move` | The busiest zone gets a group of its own | Worst 500 ms; other zones' p99 within twice normal |
| `grow` | The number of nodes is doubled | Worst 500 ms; no failover |
| `overload` | Producers offer three times the capacity | 80% of capacity served; refusals' p99 100 ms; no view change |
| `recall` | A wave of 50,000* tasks in the busiest zone is reprioritised, and another recalled | 2 s each, and that group's p99 50 ms |
| `steps` | In the busiest zone, 100,000 dependants are unblocked, as many cancelled, and a chain as long cancelled | That group's longest claim 100 ms |
| `wave`, `coming-due` | The busiest zone gets 500,000* tasks, or a million* come due at once | That group's p99 50 ms |
| `http` | Peak load from HTTP devices | p99 5 ms; 1.5 cores a node |
| `feed` | Events are read over HTTP, under the `floor` load | 100,000 a second; a new one within 50 ms at p99 |
| `steady`, `steady-apart` | Nothing for 20 minutes, also with nodes 40 ms apart | One takeover in all |
| `standby` | A site of `--servers` nodes does 5,000 operations a second, and its [standby](../../docs/operating/standby.md#sizing) is behind 90 ms, 20 Mbit/s and 1% loss | A lag of 1 s at p99. Claims' p99 within a tenth of that without one |
| `standby-loss` | That site, with a million tasks, is killed, and its standby promoted | Its tasks are read within 30 s. At most 2 s of work is missing, all after the reported positions |
| `standby-switch`, `standby-switch-far` | That site switches to its standby and back. In the second, a fifth as many devices share the uplink | No wait over 1.5 s |
| `pauses` | A random node is frozen for 100 ms every 2 s | A pause may move that node's roles and bring them back, but removes no member |
| `external` | You inject faults into a running cluster. `--trials N` gives the p99 of N equal periods | None |
| `head-office`, `head-office-one-feed` | No devices, but `--rate` tasks a second for a running cluster's sites, and a reader of each site's events, or one of all | [Each task and event once](../../docs/reference/bench.md#the-checks) |
