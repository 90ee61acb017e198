# Leads that nobody has tried in 0.4.0

Models that tested or mended 0.4.0 suspected these from reading the code. None has been shown on purpose.

## Replicas and disks

- A crash after a repair has installed a snapshot, but before its verdict is cleared, may keep the node from starting if the level rose meanwhile.
- A stopped replica never departs, so it may hold up a drain. A throw in the directory's replica still halts its node.
- A sector that always fails to read counts as a passing error, so its node may never rebuild.
- A repair may never begin on a disk that the upgrade has made low.
- A node that is drained and undrained while a split waits may count as having its copy.
- A split counts what is left queue by queue, on the apply thread. Try 100,000 queues.
- A lease notice that is ordered behind a split may change the parent's left-over task.

## Recoveries, sites and the feed

- A directory that is recovered from a map of level 1 drops a filed map's gaps, so forgotten nodes may count as removed.
- A reader whose first page passed over a slow parent may get a false 410 at a node with an old map. So may one whose zone stayed in a shared group, and then passed to a nested site.
- `arrivals` begins again when a tag is forgotten, so an old count may match by chance.

## Clients and Workers

- A Worker that is checking sends no plain report, and its read waits for the full one. A low disk or a recall may stall it.
- After a restore, a lease that was longer in the old cluster than in the backup may end while its cut-off robot moves.
- A Java device whose wall clock is set back while it sleeps may miss that its lease has lapsed.
- Each quick reboot may lengthen a successor's wait by a fourteenth.
- A Python token function that raises once ends a Worker, where Java allows three tries.
- A handler's child of `fork` keeps the waiting claim's socket open, so a dead Worker may take a task.
- A holder whose TLS handshake takes over 500 ms may lose its task among strangers at a full node.

## Seen once

- At a load near 130, one of 60 openings without `Viewq-Replaces` that had waited out a pause of 170 ms ended a newer session. Two reruns at a load near 80 had none. The node may miss a short pause when it is starved.
- After a replica had stopped at a planted throw, `undrain` did not end until its node was restarted, while `status` showed nothing wrong. Two models saw this.
- All nodes restarted and could not meet, their clocks were set two days ahead, and power was cut. Recent results were then forgotten. The assumption on clocks names only replicas that are down.
- With no fault, 16 large waves kept one node of a crowded machine unready for 20 s.
