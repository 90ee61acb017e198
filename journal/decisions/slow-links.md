# Slow links

Topic: Replication and failover

Found by a model testing replication.

| trigger | what happened |
|---|---|
| A wiped node behind 20 Mbit/s | It asked again for each chunk every 300 ms, the copies filled the link, and the transfer began anew every 5 s |
| One enqueue of 4 MB at 40 Mbit/s | Followers gave the sequencer up after 1.5 s, the sequencer resigned after 1 s, and the entry went to the next, without end |
| By the code, a flush that must fetch a large entry, and a large bundle in an `Outbox` | The same |

The cause is one: silence was counted in whole messages, against fixed times, and one message can fill a link for any time.

| option | verdict |
|---|---|
| Longer times, or times by size | They name a least bandwidth, and slow every real failover |
| Any byte from the peer is a sign of life | An idle link has keep-alives, so a lost message would never be noticed. It also shows nothing to the sender, whose own upload is what the answer waits for |
| Watch the socket's unsent bytes | It misses the kernel's and the network's buffers, and under steady load is never empty |
| A call on the link itself, echoed in line with the frames | Chosen |

Each data link has one call under way. While its echo is over 100 ms late the link is *behind*, and `Silence`, which all these waits now use, does not count.
Every round trip still counts for a little, so a wait on a busy link is stretched. That excused too much, and was [narrowed](../bugs/sequencer-behind-a-bad-link.md).

On real nodes, the wiped one was then ready after 18 s, having received 39 MB for 34 MB of tasks. The large enqueue changed no view; one of a robot's 252 claims got 503 meanwhile.

The cost: up to twenty four-byte frames a second on each data link, in place of ten keep-alives. A node that stops reading its links because its disk is slow is given up later.
`SlowLinkScenariosTest` has the three cases, and `MeshTest.aLinkIsBehindWhileItsFramesWait` the real link.
