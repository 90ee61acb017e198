# How the dashboard sees the whole cluster

Topic: Tools

## The problem

The page must show every node and group, without a quorum, from whichever node served it. It must not
cost much when left open, at five nodes or at 1,000. The options were weighed by reasoning; only the
chosen one was built.

| option | verdict |
|---|---|
| The browser asks every node | Each node would have to let other origins in, and the rule against that is what keeps web pages off a cluster without tokens. It also fails behind a load balancer. |
| The node relays one request for each node | A browser has six connections to a host, so six silent nodes would block the page. Each viewer pays in full. |
| Gossip, or health kept in a group | It costs something with nobody looking, and a group needs the quorum whose loss it should show. |
| Only what the node's own replicas know | Everything with five nodes, and under 1% of the groups with 1,000. |
| The node surveys the others while somebody looks | Chosen. Viewers share a round, and a round is bounded. |

The survey uses the HTTP port and the viewer's token rather than the peer links. So it adds no message
to the peer protocol and no authority, and its connections close at once. The price is a TLS handshake
for each report, and news that is up to 20 seconds old at 1,000 nodes.

## When a view was installed

Views carry no wall-clock time, and group time means nothing on a node that has restarted without a
quorum. At first each node noted when it delivered a view, and the earliest sighting counted. That
was wrong for a node that had been paused or cut off: once the others had restarted or forgotten, only
its late sightings were left. After a pause of 20 s, its times were up to 19,964 ms behind another node's.
A node that was killed and restarted was not affected (9 ms), since it does not record what it replays.

| option | verdict |
|---|---|
| Put the sequencer's wall clock in the view | It changes the log's format for the sake of one panel. |
| Drop the views that a node delivers while it catches up | A node that has just woken still believes that it serves, and the history would be lost. |
| Work out the age from group time once, at delivery | The first messages that a woken node reads are as old as the views, and so is the time in them. |
| Work it out at each listing, from the latest offset | Chosen. After the same pause, the two nodes differed by 3 ms at most. |

The timeline takes the median of the replicas' times, since the earliest would follow any one clock that is
behind. The times are lost when all of a group's nodes restart, though the views are not.

## What the first screenshots showed

- A rate needs two reports, and the first round showed "0 requests a second" on a busy cluster. A total
  is now withheld until each node that answers has given two.
- A node that reaches no other reported that no group serves, which is true only if it is not the one
  that is cut off. The banner now says so.
- At 640 groups, pale amber cells were lost among pale green ones.

## Cost

Five idle nodes with 64 groups and five queues, without TLS, in percent of one core over 30 s. The runs
alternated, on a machine that was busy with other work, and the first still had the JIT at work.

| page | the node that served it | the other four |
|---|---|---|
| closed | 10.9; 9.1; 9.0 | 10.8 to 12.4; 8.5 to 10.0; 8.5 to 9.8 |
| open | 13.0; 10.7; 11.3 | 8.5 to 10.8; 8.4 to 9.8; 8.8 to 10.4 |

A cluster of 1,000 has been tried only with made-up reports.
