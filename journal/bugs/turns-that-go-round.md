# Moves of groups that served were called off again and again

Topic: Moves

Found by a model testing [the turns at a new node](stopped-groups-blocked-other-moves.md), before any release had them.

**How it showed.** A node was added, and its link to one old node was blocked. The moves stopped, as they did before, but four groups also swapped their two turns, with twelve views a minute each.
And in a drain off disks with syncs of 1.5 s, most moves were called off before they had begun. Nothing was lost.

**Cause.** The new node took any group that had not called it in 5 s for one without a majority. A slow node takes longer than that to save the map.

**Fix.** The 5 s apply only to a group of which the new node has not heard a majority of the nodes in that turn. Any other gets a minute.
One that has taken its move up according to the map, and has not called, gets five minutes if a majority was heard, or if the new node saw it take the move up in this turn.
With neither condition, a restart of the new node held serving groups up for as long. With only the first, a new node that reached one node of three cost four groups ten views a minute each. Models testing the fix showed both.
`ViewqMovesStuck` went by the map's version, which kept rising. It goes by the number of moves that are left.

**Tried.** Doubling the wait whenever a group took a call-off up. Slow nodes reported that over a minute late, and 20 moves had been called off by then.

At first, each two groups whose nodes ran without serving, as on empty disks, delayed a node's other arrivals by a minute: twelve such groups made a replacement take 370 s instead of 36.
A heartbeat does not say whether a node has its data, but the answers to the new replica's probes do. A group whose replicas have said for 5 s that they cannot flush now loses its turn.

**Cost.** Two groups that stop between taking their move up and calling delay the others by five minutes.
While a link is blocked, the moves to that node stop, and two groups still give up their turns every five minutes: the new node cannot tell them from stopped ones.

**Tests.** `ArrivalWatchTest`, and a case in `monitoring/alerts.test.yml`.
