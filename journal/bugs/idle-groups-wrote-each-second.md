# Idle groups wrote each second

Topic: Leases, sessions and time

## Problem

While any lease ran, a group [logged the time each second](quiet-time.md). An idle node with one held task in each group wrote 14 GiB a day:
a sync for each entry, and a checkpoint of each group every 5 s.

The entries have three uses. A restart of all replicas goes on from the last one. A gap between them shows a stall. And reads count
a lease down no further than the next one, so that it never grows.

## Options

| option | why not |
|---|---|
| Log nothing, and credit the downtime to timers | After a reboot only wall clocks know it, and a wrong one would end leases early. |
| One note a second for the whole node | It is exact, but the disk still syncs each second, and a flush would need a new kind of reading. |
| All groups beat at the same moment | It saves the syncs, and none of the checkpoints. |

## Choice

The beat is a fifteenth of what the nearest timer has left, from 1 to 60 s (`Beat`). In 190 s, a lease of an hour takes 3 entries and one of five minutes 15,
where each took 190. With leases of an hour in 64 groups, idle nodes wrote a forty-fourth as much, by the kernel's `write_bytes` over two minutes.

A gap counts as a stall if it is over 5 s and two beats. The fifteenth comes from that: a stall that goes unnoticed
leaves thirteen beats of over 2.5 s, which outlast the grace that it would have earned.

Reads count each lease down by a beat of its own. One time for all would have depended on the nearest timer, which
replicas know differently until they write back, and after a restart it would have shown a new lease of 30 s as over.

## Cost

A restart of all replicas makes a timer late by up to a fifteenth of what it had left, and a minute at most, beyond the outage.
It was a second, and still is in a timer's last 30 s, or in a group that has writes.

## Test

`TimerMessagesTest`, `QuietTimeScenariosTest`.
