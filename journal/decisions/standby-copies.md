# A standby's copies

Topic: Backups, founding and recovery

A site's groups live on its own machines, so a fire cost everything since the last backup. Now another site can keep *copies* of them: replicas without a seat, which pull stable entries across the uplink once. The site does not know who has what, and never waits. [The manual](../../docs/operating/standby.md) has the commands, and [the measurements](../measurements/measured-standby.md) the lag.

## The design

- **A copy is its own class, with a replica's files.** `Copy` has no view, vote or peer, so no path of `Replica` needs to ask whether it is one. Its state record has a tag that no replica reads, so it is never taken for a disk that has voted.
- **It takes only stable entries**, so no flush can cut what it holds. After a recovery its history may be outranked. It is then set aside, and copied again.
- **All of a site's copies are on the same keepers.** One of them, the puller, asks the site, and the others ask it. So one budget holds the rate, and a split is repeated by a local fork. Two pullers at once only cost traffic.
- **The keeper asks, and the site answers.** The site keeps no state for entries, and any replica can answer. A follower is preferred.
- **The links are their own**, on their own thread. The failure detector and `BulkPace` get no reading from them.
- **The lag needs no clock of the site.** A serving replica's answer names its stable index. Once the copy's disk has that, the copy was complete when it asked.
- **The spool never holds the log back.** A replica saves what the keepers lack before the log drops it, unsynced, with a checksum. If the spool is late, damaged or given up, the group is copied whole.

| considered | why not |
|---|---|
| Learners on the sequencer's feed | Each would cross the uplink uncompressed, with unstable entries, and a slow one slows enqueues |
| Copies placed group by group | The rate would have to be shared between nodes, and a child's copy fetched where its parent's is not. The price is that a site must fit on one node of its host |
| A stream that the site pushes | It would save about a round trip of lag. But the site would keep a position and a window for each copy, through every failover |
| A longer log in place of the spool | A start reads the whole log |
| One connection for all groups | A lost packet would hold up all of them, and without BBR one connection gets under 2 Mbit/s at 90 ms and 1% loss (by Mathis's formula) |
| Group 0 judges the token of a backup from a copy | It may have died with the site. The directory cannot have, or `add` would have been refused |

## What went wrong on the way

- **Nobody pulled.** At first only a keeper whose every copy could get on might be the puller. A child's copy waits for its parent's fork, which waits for a puller: 19 of 151 seeds stalled. Now the keeper with the fewest hindered copies pulls.
- **BBR learnt the wrong rate.** It took the rate of a copy's short answers for the uplink's, as low as 0.15 Mbit/s of 20, and paced the next answer by that. The lag's p99 was 1.4 to 4.1 s on a busy machine, and 0.6 to 0.7 s there after the fix. BBR now starts anew before each short answer. On a crowded uplink answers grow, and BBR then backs off as usual.
- The new seeds found [an older bug in splits](../bugs/fork-deleted-by-a-reserved-placement.md).

## For a promotion

Nothing makes a copy serve yet. But a copy hands its store to a replica when its node gets a seat, as when a zone moves to the host. And its journal holds the entries in a replica's format, so a recovery can begin from its end once the state record is replaced. The reverse, a replica that becomes a copy, needs only the stable part of its log.

## Not closed

- A keeper that gets no map during a split takes its entry unprepared. The child's zones then have no copy until they are copied whole, and the standby shows as `copying`.
- A snapshot resumes after a cut, but not after a restart of either node.
- A load that outruns the spool's thread costs a whole copy.
- A copy whose digests differ is taken again once in a process's life. After that it stops.
- A directory that is recovered from a map without the standby forgets it, if every node that knew of it is out of reach. The keepers at first deleted their copies then, which may be a lost site's last. They now set them aside. To take the standby back was rejected, since a node's old map cannot tell a forgotten one from a removed one.
- The host must be a site. Nodes without one keep no copies.

**Tests.** `StandbyScenariosTest` and the seeds from 4000000000 on, under `StandbyChecker`, with five planted bugs. `StandbyTest` has the commands and backups on real nodes.
