# Measuring a chain of sites

Topic: The cluster

**The question for many machines.** Does a chain keep one warehouse's waits? That is 42 sites of three servers, 20 to 90 ms apart, with 150,000 devices and 180,000 operations a second.
A server is cut off, then the directory's sequencer, then a site. No wait may pass 500 ms, no group may be taken over away from the fault, and head office must read every event once.
One machine cannot answer this: 126 nodes took 14 cores while they started, before any load.

## The tools

Each site's fleet is an ordinary `viewq bench --scenario external` that is told of its own site's nodes. Only head office, the summary and the rehearsal are new.

**Was every event read once?** The fleets' ledgers are on 49 other machines, and the run makes tens of millions of events. None of the rejected options was built.

| option | verdict |
|---|---|
| Send the ledgers to head office | Gigabytes, and a new file format |
| Read each feed at its site too, and compare digests | An event that both readers miss passes |
| Read from the oldest event, and compare with the final counts | The backlog alone is 300 million events |
| Compare with the counts while the fleets rest | The machines would have to agree on two pauses |
| Compare with the counts between two positions of each zone | Chosen |

A read of a zone's queues carries its position, and so does each event. So head office reads the counts twice under load, and the events between must add up to the difference:
tasks enqueued, completed, cancelled and held. The fleets check those same counts against their own ledgers. Repeats are found exactly, since a zone's events are in order.
The check misses a lost `updated`, and a claim that is lost together with its requeue. `FeedLedgerTest` drops each of eight events in turn, and lets a repeat stand in for a lost one.

**One feed or 42?** A page has at most 10,000 events, and waits for the farthest group. At 90 ms that bounds one reader at 110,000 events a second, before its own way to its node.
That is arithmetic, and was not measured. The chain makes more, so `head-office` reads each site by its prefix. `head-office-one-feed` keeps the single cursor for smaller runs.

**Head office's tasks** go to queues that no device claims, since a fleet takes an unknown task for a wrong answer. So they load the links and the groups, but the devices still enqueue most tasks.

**Takeovers away from the fault.** The judge used to fail on any new view in a group with no replica on a victim. Placing by load now makes such views, and a site that is cut off is a victim whose own groups must not change.
So the judge reads each view's cause, and a fault is a *side* of a partition. It excuses a group only if it parts its replicas, and a takeover only if it had the sequencer.
That is stricter for groups that lost a follower, and it found the fault below at once.

**Round trips** are TCP connections to a node's port, which its kernel answers. Not every machine has `ping`.

**The rehearsal** gives each machine a network namespace, and runs the very steps of `scripts/machines`. A scenario inside `viewq bench` would have been one command, but there all clients
share one address, so a site could not be cut off together with its devices and apart from head office.

## Paces were compared across sites

The first rehearsal had four sites and 700 devices. Its longest wait was 126 ms, but three of its seven takeovers were in shared groups whose sequencer was healthy.

A peer is slow if it answers much later than all others, unless another is as late. A node with two near peers and two far ones had each far one excuse the other.
When one was cut off, the other became "slow" after 2 s. The node that came back had no sequencer either, so the two made a majority, and deposed a healthy one.

Reading that rule showed the worse half: a far peer also excused a slow node of the same site. In the simulator, with sites 60 ms apart, a sequencer that was 40 ms from its own followers kept its role.
Without sites it loses that in about 2 s.

The detector is now told which peers are at other sites. A peer of its own site is compared with that site only, and only that site's word makes the node take itself for slow.
A peer elsewhere is slow only if it also reports that it is far from its own neighbours. Clusters without sites are judged as before. `SitePaceScenariosTest` has both halves, and both failed before.

The detector could have guessed the sites from round trips, with no word from the map. But then the rule would have changed for clusters without sites too, and a starved node may well report near neighbours.
**The cost:** a shared group keeps a sequencer whose whole site has merely become more distant.

## All 42 sites on one machine

126 nodes with heaps of 128 MiB took 21 GB, on a machine that other work kept at a load of 300 to 490.

The first try had not been founded after three minutes. The sockets showed every node dialling strangers, which looked like a mesh of all with all. It was not:
a node that finds no directory tries one random other a second. The rehearsal's packet router was starved, so handshakes timed out and the directory's replicas kept suspecting each other.

With the nodes at a lower priority than the router, and two shared groups instead of eight, all 338 groups were founded. The map, `status`, tokens, a cursor over all groups and head office's enqueues worked,
and all 43,245 answers to 149 devices were right. The waits of 2 s and 633 stray takeovers are those of starved nodes.
The one feed did not finish within two minutes, so **events were not checked at that size**. The reader then waited for a page that lacked no group, which may never have come. It now needs each group only once.

## Uplinks, restarts and a move, with delays

The four-site rehearsal was repeated after the detector's fix. None of its four takeovers was away from the fault, no node was called slow, and its longest wait was 138 ms.

These are single runs of `acceptance/chain.py`, with three sites, 900 devices, 1,080 operations a second, one feed, and windows of 8 or 10 s. The machine was shared, and its host stole 8 to 21% of its CPU.
In each, every answer was right, each of head office's tasks was stored once, and its feed caught up and passed the check.

| fault | target | measured |
|---|---|---|
| The uplink is one-way, loses 30% and flaps for 30 s in all, and later is down for 10 s. The retry window is 7 s | The site's longest wait 500 ms | 37 ms |
| | Other sites' p99 within 1.2 times | **Not shown.** It went from 10 or 12 ms to between 9 and 18, in step with the stolen CPU |
| The site is cut off, and its busiest server is killed | As with the link up, 80 ms | 51 ms |
| Then all its servers are killed and started | As with the link up, 7.5 s | **13.9 s** |
| A zone with 400,000 tasks and 2,000 operations a second gets a group of its own | Its longest wait 500 ms, with 5 million and 5,000 | 293 ms |
| | Other zones' p99 within twice normal | **2.2 times** in its site, and unchanged elsewhere |

**The restart.** The groups served 5 s after the kill either way. With the site cut off, the first answers came 2 s later, which is the documented wait for the directory before tokens are taken.
Most devices had caught up 4.5 s after that, against 3.5 s with the link up, but a few waited about 3 s longer still. The cause of that was not found.

**A lossy uplink moved a site's own sequencers.** Six seconds into the 30% loss, a node took itself for one with slow links, and two groups of its site changed sequencer. It got them back 26 s later, and no device waited over 37 ms.
Links to other sites were weighed with those at home, which has [since been mended](../bugs/lossy-uplink-moved-sequencers.md).

**At full size, nothing was measured.** The three runs were once made side by side on 32 cores, with 4,500 devices each and a zone of 5 million tasks. That overloaded the machine, and waits reached seconds in calm windows too.
The uplink's run and the move each had about a million right answers, the former with six stray takeovers. The restart's run failed its check, and the violations' texts were not kept.
Its site had been down for 24 s, with a retry window of 15 s. Three nodes with that window and such an outage fail with the same message: operations in flight are told that their window has passed, as promised, and a bench's device then stops for good.
With the default window they pass, so a rehearsal no longer shortens it unasked.

## On 176 real machines

This is one run at `3acfdda6`, which took 130 core-hours. The machines were KVM guests on shared hosts, joined by tunnels in software. Sites of 400 to 9,000 devices had
three servers of two to six cores. They lay in seven regions, 20 to 90 ms apart, with no delay inside a region. The 344 groups served within 40 s of the first copy,
and 300 million tasks of 40 bytes loaded in 164 s, so about 550 million would have fitted in five minutes. Head office enqueued 18,000 tasks a second and read a feed for each site.

| window of 40 s | longest wait at the harmed site, ms | at any other |
|---|---|---|
| No fault | | 517 |
| A server of a large site is cut off. It led some groups, but not the busiest zone's | 179 | 210 |
| It returns | 73 | 216 |
| The directory's sequencer is cut off. It also serves a large site | **606** | **543** |
| It returns | **846** | **4,550** |
| That whole site is cut off, with its devices | 83 | **6,730** |
| It returns | **611** | 319 |

Claims took 6.9 ms in the median and 41 at p99. All 61.5 million answers were right. Head office read 74.7 million events once each, and its eight doubtful
enqueues made their tasks once. Its feed of the harmed site fell up to 128 s behind, and caught up. That is longer than either cut, and was [probably the reader's own fault](../bugs/reader-hung-within-a-page.md). The other feeds lagged by 1.2 s at most.

**Two of the three targets are missed.** The limit on waits is 540 ms with 20 round trips, and 38 of the 42 sites stayed within it.

| wait, ms | what the machines logged then | whose |
|---|---|---|
| 6,730 | That site's load machine was 98% busy with 46% stolen. Its servers were at 42 to 76% | Probably the host's |
| 4,550 | Its load machine was 93% busy with 64% stolen. Its servers were under 30% | Probably the host's |
| 543 | Its three servers of two cores and its load machine were all over 94% busy | Too few cores |
| 846 | One of the two survivors was 97% busy with 58% stolen, while the third caught up | Both |
| 606 | A connection from one load machine to its site took 227 ms in that window | Not traced |
| 611 | Nothing unusual. Head office's reads and enqueues had just come back | Ours, not traced |

Of 29 takeovers, 21 were away from any fault. They came from ten servers, eight of which had two cores. Each of those had 19 to 58% of its CPU stolen at some time in the run.
A sequencer that stands still for a few tens of milliseconds is replaced by design, and at those sites no wait passed 543 ms. None of these takeovers came at the moment of a cut.

The run on 1,000 small machines was to follow only if the chain met its targets, so it was not made.

## The steps of that run

For real [sites](../../docs/operating/sites.md), the hosts have lines `server HOST RACK SITE`, `load HOST WEIGHT SITE` and `office HOST`. A site gets its load machines' weights as its share of the fleet.
After `init` and `serve`, each machine writes to a directory of its own:

```sh
scripts/machines watch site HOST > watch.log &            # on every machine
scripts/machines load site HOST --scenario external --devices 150000 --rate 180000 --zones 32 --backlog 300000000 --payload 40 \
  --measure-from 2030-01-31T14:30:00Z --duration 5m > load.json &           # on each load machine

# At head office:
viewq bench --cluster site --scenario head-office --zones 32 --payload 40 --rate 18000 \
  --measure-from 2030-01-31T14:29:00Z --duration 6m > office.txt &
scripts/machines views site > before                      # once the backlog is loaded
scripts/machines mark calm >> windows                     # at 14:30
scripts/machines mark uplink HOST,HOST,HOST >> windows    # just before you cut those off together
scripts/machines mark back >> windows                     # just before you bring them back
scripts/machines views site > after

scripts/machines report site results                      # with each machine's files in results/HOST
```

The report has each site's longest wait in each window, and the machines' round trips, pauses and stolen CPU. It fails on a wrong answer, a missing report, or a takeover that no fault explains.

## With standbys

**The question.** Do a lost server, a cut uplink and a destroyed site stay local, when every site has a standby at another? The chain is the same: 42 sites, 150,000 devices and 180,000 operations a second.
No wait may pass 500 ms, and no group may be taken over without a fault. The destroyed site must be readable within 120 s, with at most 2 s of its work missing.
One machine holds four loaded sites at a fiftieth of that rate. This time no server has under three cores, and the load machines have about twice as many as before.

### The method

There were 175 KVM guests with 824 cores, in seven regions and a head office, 20 to 90 ms apart. Sites had 750, 2,750, 5,000 or 8,000 devices, and three servers of three to six cores.
Each was paired with a site of its size in another region, and the two kept each other's standbys at 100 Mbit/s. The backlog was 100 million tasks of 40 bytes. Head office enqueued 18,000 tasks a second, and read a feed for each site.
A round trip within a site took 2 to 3 ms in the median. Each run took about 200 core-hours.

The faults came in turn, each at another site of 8,000 devices. The busiest server was cut off for 25 s, then the directory's sequencer, and then a site's uplink for 40 s.
Last, a site's three servers were cut off and killed for good, 90 ms from their standby. It was promoted 10 s later. That site also had a replica of the directory.

**Less is checked at the lost site.** Its fleet ran, but has no report, since a bench allows no loss. `acceptance/lost_site.py` marked tasks there instead. Its groups' views are not judged, and head office stopped before the loss.

### Three runs

| | `06ff6a37` | `67139f5e` | `79a87aab` |
|---|---|---|---|
| Right answers, and wrong ones | 81 million; 0 | 81 million; 0 | 59 million; 0 |
| Events that head office read once each | 54 million | 54 million | 46 million |
| Stolen CPU: median and worst, % | 4; 70 | 10; 78 | 4; 88 |
| Claim p50 and p99, ms | 7.1; 69 | 10.2; 127 | 7.3; 87 |
| Longest wait at the site of the cut server, and at its return, ms | 282; 133 | **596; 1,182** | **558**; 98 |
| The same for the directory's sequencer | 213; 124 | **601**; 258 | **612**; 412 |
| The same for the uplink | **598; 669** | 260; **871** | 93; 168 |
| At the host of the lost site | **561** | **915** | 226 |
| Anywhere, at any time | **3,405** | **2,040** | **5,030** |
| Sites that stayed within 500 ms, of 41 | 31 | 26 | 29 |
| Takeovers without a fault, and the servers that they came from | **4**; 2 | **10**; 5 | **33**; 11 |
| Standbys' lag: median and p99, ms | 189; 341 | 194; 345 | 190; 347 |
| `promote` took, s | 24 | 27 | 28 |
| From the loss until a device had read all zones, s | 72 | 65 | 40 |
| Acknowledged work that was missing, s | 0.18 | 0.08 | 0.05 |

**The lost site met its targets each time. The waits and the takeovers did not.** The third run's fleets were started late by mistake, so its faults came closer together, and the fleets ended 3 to 44 s after the loss.

In that run, each spell of waits over 500 ms but one came while a host took at least half of one of the site's machines. The 5 s were a load machine's, which was fully busy.
The exception is the 612 ms, at the first burst of new maps. In the 4,891 seconds in which a site had lost under a quarter of each machine, the longest wait was 293 ms.
Every server that lost a group without a fault had at some time lost 38 to 88% of its CPU. So the [leeway for stolen CPU](judging-paths.md) does not end such takeovers, and these runs cannot say whether it lessens them.

In the first two runs the uplink's return cost its site 669 and 871 ms, the second time with no stolen CPU. Its servers were then 87 to 97% busy. Both standbys and head office catch up at that moment, and a burst of maps came too. That was not traced.
Head office's feeds of unharmed sites fell up to 15 s behind. That was not traced either.

### What a burst of maps costs

After three minutes of load, the sites begin to [spread their roles](placing-by-load.md). All nodes do so in step, which makes about twenty versions of the map in 4 s, every 30 s, for some minutes. The waits over 500 ms gathered at those moments.

| build | a server's further cores in a burst | the longest wait of the 5 s before it, and in it, ms |
|---|---|---|
| `06ff6a37`, which already saves such versions apart | 0.30 to 0.64 | 32 to 55; 75 to 145 |
| `67139f5e`: one table of zones for each version | 0.30 to 0.63 | 52 to 115; 128 to 248 |
| `79a87aab`: no walk through every site's groups | 0.23 to 0.45 | 49 to 58; 90 to 113 |

The figures are medians over four bursts, and range over the four sizes of site. The last build's first burst, which runs cold code, is not among its four: it had waits of 148 to 269 ms.

- **The first guess was wrong.** A client with an old version made its node build the whole table of zones, which took 50 µs. It takes 8 now, and the chain showed no gain. That the smallest sites paid half as much as the largest, with a tenth of the clients, should have told.
- **The second was partly right.** For each version that it saved, a node's ordering thread went through all 337 groups for each of the 42 standbys. That took 44 ms, and takes 2.3 now.
- **A burst still doubles the longest wait.** Each version costs a node about 9 ms to decode, 4 to compare, 5 to encode and 3 to turn into the clients' map, and several times that while the code is cold. Sending only what has changed would remove most of that. It was not tried.
