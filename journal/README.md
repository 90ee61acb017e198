# The journal

Each entry records one design decision or one bug: the problem, the options that were tried with their numbers, and why one was chosen.
An entry describes the code as it was when the entry was written. The [manual](../docs/README.md) describes the present.

[Design decisions](#design-decisions) come first, then [measurements](#measurements), then [bugs](#bugs).
Start with [the flush](flush-and-primary-partition.md), [operation IDs](operation-ids.md) and [storage](storage.md).
When you add an entry, list it here.

## Design decisions

### Replication and failover

- [The flush and the primary-partition rule](flush-and-primary-partition.md)
- [Where acknowledgements go](acknowledgements.md)
- [Noticing that a node has failed](noticing-failure.md)
- [Leaving a sequencer that is late or slow](early-takeover.md)
- [Scenarios for untidy failures](failover-scenarios.md)
- [One judge of slow links, which compares them](comparing-links.md)
- [Slow nodes, idle groups and backlogs under load](slow-nodes-under-load.md)
- [A node's return, and its first flush](quiet-return.md)
- [What was left of a failover's wait](what-a-failover-leaves.md)
- [Restarts in turn, and two failures at once](restarts-in-turn.md)
- [Why a cluster's first failover took three seconds](first-failover.md)
- [The Java client: order, hedging and giving up](client-failover.md)
- [How soon an HTTP client should give up on a node](http-retries.md)
- [Finding a network that is back](lost-network.md)
- [A claim that may wait owes a receipt](long-polls-owe-an-answer.md)
- [State transfer: finishing, and finishing soon](state-transfer.md)
- [Moving a group's replicas](roster-moves.md)
- [Old disks, and a damaged last batch, after a reboot](old-disks.md)
- [Measuring downtime](downtime.md)
- [Slow links](slow-links.md)

### Exactly once

- [Operation IDs and remembered results](operation-ids.md)
- [When a client may say "not applied"](unknown-outcomes.md)
- [A late copy of a request undid what its client had done since](late-copies.md)
- [An opening names the session that it replaces](openings-in-order.md)
- [What a refusal proves behind a proxy, and which answers have a date](refusals-behind-proxies.md)
- [What the windows and the result log buy](backlogs-and-results.md)
- [Changing what a verb does](changing-a-verb.md)

### Tasks and storage

- [Storage: one shared log and one RocksDB](storage.md)
- [How tasks are stored](task-storage.md)
- [Runs](runs.md)
- [Finding a task by its id](hash-index.md)
- [Blob files](blob-files.md)
- [Bounded entries](bounded-entries.md)
- [Coming due](coming-due.md)
- [Draining a full cluster](full-disks.md)
- [The second day](second-day.md)
- [Restarts](restarts.md)
- [Finding what is held under a name](search-by-name.md)
- [Pages of held tasks follow their tokens](listing-of-moving-leases.md)
- [Events and times](events.md)
- [Replicated jobs, and forgotten queues](jobs.md)
- [Waves, and a recall that holds at once](waves.md)
- [Tasks that wait for other tasks](steps.md)
- [Turns during a job](turns-during-jobs.md)
- [Requeues wait for the holders that asked in time](holders-that-wait.md)
- [Backoff, crash loops, a freed lock, and rights to queues](attempts-claims-and-rights.md)
- [Adding level 2](level-2.md)

### Speed and overload

- [Thread layout](threads.md)
- [Reading clients in rounds](read-rounds.md)
- [The CPU of a request outside the state machine](request-path.md)
- [The apply path](apply-path.md)
- [Why saturation got slower than in 0.2.0](saturation.md)
- [Carrying busy rows across checkpoints](carried-rows.md)
- [Writing back in slices](write-back-in-slices.md)
- [Reading ahead of the apply thread](reading-ahead.md)
- [One heap for all groups](memory.md)
- [The garbage collector](garbage-collector.md)
- [A heap that follows the live data](heap-follows-live-data.md)
- [Huge pages for ZGC's heap](huge-pages.md)
- [What an idle node costs](idle-cost.md)
- [Overload](overload.md)
- [Stampedes](stampedes.md)
- [Bulk load](bulk-load.md)
- [Client connections: flow control and the way back for replies](client-connections.md)
- [Who encodes a client's requests](client-encoding.md)
- [What a request costs over HTTP](http-cost.md)
- [Requests that are passed on](passed-on-requests.md)

### The cluster

- [The directory](directory.md)
- [Who may found a group](founding.md)
- [What a thousand nodes would have tripped over](scale.md)
- [Host names, and nodes that stay down](names.md)
- [Backup and restore](backup.md)
- [TLS and tokens](tls-and-tokens.md)
- [A revocation is a write in every group](revocations-in-every-group.md)
- [Guards against operators' mistakes](operators-mistakes.md)
- [Old files counted as permission to begin](old-files-found-nothing.md)
- [Sites](sites.md)
- [Measuring a chain of sites, and judging a node's pace within its site](the-chain.md)
- [Adding a site to a running cluster](adding-a-site.md)
- [Backups and fault runs around a split](backups-around-a-split.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Placing sequencers by load](placing-by-load.md)
- [Splits: cloning a group](splits.md)
- [Moving zones: ownership and operation](moving-zones.md)

### Tools

- [Importing a file exactly once](import.md)
- [An import that does not guess](import-refuses-to-guess.md)
- [How the dashboard sees the whole cluster](dashboard-survey.md)
- [The dashboard for a supervisor](dashboard-for-a-supervisor.md)
- [Events on the dashboard, and the readers as a user meets them](events-for-people-and-scripts.md)
- [Metrics of queues, from one node each](queue-metrics.md)
- [Commands behind a tunnel](commands-behind-a-tunnel.md)
- [JVM options that a host sets](host-java-options.md)
- [A worker in one call, and asyncio](workers.md)
- [The Java client beside another protobuf runtime](other-protobuf.md)
- [A manual that can be learnt in an hour](manual.md)

### Testing

- [The simulator runs the host and the relay](simulated-host.md)
- [Planted bugs, and what the checkers may see](planted-bugs.md)
- [What the fault tests found](fault-findings.md)
- [The warehouse load](warehouse-load.md)
- [Fitting the tests into ten minutes on two cores](test-time.md)
- [CI from 47 minutes to under 10](fast-ci.md)
- [Five tests that had become weaker than in 0.2.0](tests-made-strict-again.md)
- [Five tests that each failed once on a loaded machine](failures-on-a-loaded-machine.md)
- [The random tests of waves had most of their verbs refused](random-tests-had-their-verbs-refused.md)
- [Leads that nobody has tried in 0.4.0](untried-leads-in-0.4.md)
- [A second reading of the tests of 0.4.0](second-reading-of-tests-in-0.4.md)
- [Three checks that had become easier than in 0.3.0](three-checks-restored.md)
- [Three tests had become easier than they were](three-tests-made-strict-again.md)

## Measurements

- [The figures of release 0.3.0](release-figures.md)
- [The figures of releases 0.1.0 and 0.2.0](earlier-releases-figures.md)
- [The first version](first-version.md)
- [Throughput, cost and disk, as measured before 0.2.0](measured-performance.md)
- [Failovers, stampedes and overload, as measured before 0.2.0](measured-failover.md)
- [Large clusters, as measured before 0.2.0](measured-scale.md)
- [Seeds and fault runs before 0.2.0](measured-seeds-and-faults.md)
- [A deep backlog, measured](deep-backlog.md)
- [Runs on many machines](real-machines.md)
- [Five real machines, with a deep backlog](five-machines.md)
- [What the fixes of 0.2.0 cost](cost-of-the-fixes.md)

## Bugs

Those that are still open are among the [known issues](../docs/known-issues.md).

### Halts and the task board

- [An enqueue that awaited a coming made-up id halted every replica](awaited-id-was-made-up-for-another.md)
- [Claims waited for a recall that was not in their way](claims-waited-for-a-recall-behind-them.md)
- [Counting a wide wave held up its group](counting-a-wide-wave.md)
- [`next` kept a lock that a more urgent task needed](next-read-an-unfilled-ranking.md)
- [A queue's oldest wait left out outages and restores](oldest-wait-left-out-outages.md)
- [One group's throw halted all of a node's groups](one-groups-throw-halted-all.md)
- [An outcome reached too few dependants in its step](outcomes-reached-too-few-dependants.md)
- [A release behind a recall took a lease that ended later](release-behind-a-recall.md)
- [A bulk release damaged a lock, and a later claim halted every replica](released-task-left-its-lock-in-a-run.md)
- [Replicas disagreed on the zones that stay out of a new site](scans-missed-pending-writes.md)
- [A waiting claim slept behind one recalled task](waiting-claim-behind-a-recalled-task.md)
- [A count from before a tag was forgotten covered new tasks](arrivals-began-again.md)
- [After a snapshot from 0.3.0, the check of its locks stalled other groups](lock-check-stalled-other-groups.md)
- [An upgraded replica confirmed what two wrong ones on 0.3.0 took back](mended-minority-beside-wrong-zones.md)
- [The last node on 0.3.0 gave a pallet to a second robot](older-minority-answered-from-damaged-locks.md)
- [A replica forgot in a restart that it needed repair](repair-forgotten-in-a-restart.md)
- [Every rolling upgrade was taken for one over damaged locks](sound-store-taken-for-damaged.md)
- [A replica that stopped during a bulk load pinned its node's log](stopped-replica-pinned-the-log.md)
- [A throw while the directory worked out a change would have halted its nodes](throw-in-a-change-of-the-map.md)
- [`undrain` never ended after a replica had stopped](undrain-waited-for-a-stopped-replica.md)

### Workers

- [A bad result during a failover ended a Java worker](bad-result-ended-a-java-worker.md)
- [A worker reported no completion while claims were rationed](completion-waited-for-its-claim.md)
- [A worker took a cut list of its tasks for the whole](cut-list-taken-for-whole.md)
- [A worker in a second child of fork repeated operation IDs](forked-worker-shared-its-key.md)
- [An asyncio handler was cancelled inside its own stop](handler-cancelled-by-its-own-stop.md)
- [Odd numbers changed a task's outcome](odd-numbers-changed-outcomes.md)
- [A worker's read of its tasks held up its renewals](read-held-up-renewals.md)
- [Renewals waited behind a completion that a full disk refused](renewals-behind-a-refused-report.md)
- [A Python worker with 300 handlers let every lease lapse](renewals-in-single-file.md)
- [After a restore, a worker ran a finished task as a new one](restored-task-ran-as-new.md)
- [A handler that was cancelled by other code ran without limit](stop-that-nobody-ordered.md)
- [A stopped worker ended its successor, or waited for itself](stopped-worker-went-on.md)
- [A successor drove beside a worker that was cut off](successor-beside-a-cut-off-worker.md)
- [A Python worker with a timeout stopped asking, and lost its task](timed-out-holder-stopped-asking.md)
- [After a recovery, a worker held a task unawares](worker-held-a-task-unawares.md)
- [A busy Worker still held a recovered task unawares](busy-worker-held-a-task-unawares.md)
- [A long exception stalled a Worker on a full disk](long-reason-stalled-a-worker.md)
- [Refused reports starved a large Worker's renewals](refused-reports-starved-renewals.md)
- [A Worker's renewals waited behind its completion's claim](renewals-waited-behind-next.md)
- [A Worker that wakes after a day ends its successor](sleeping-worker-ends-its-successor.md)
- [A stop suspended a Worker's renewals and reports](stop-suspended-renewals.md)
- [A Python Worker with a timeout never opened its session](worker-never-opened.md)
- [One expired report held up a Worker's others](checking-worker-sent-no-reports.md)
- [A Worker in a crash loop made its task's lease grow without end](crash-loop-lengthened-a-lease.md)
- [A token file that was missing for a moment ended a Worker](token-file-missing-for-a-moment.md)
- [A wall clock that was set back hid a Java device's sleep](clock-set-back-hid-a-sleep.md)
- [A handler's thread drove on beside the task's next run](ended-run-passed-its-checks.md)
- [In a child of `fork`, `job.check()` passed for a task that another robot held](job-in-a-forked-child.md)
- [A killed Worker whose handler had a process pool still took a task](dead-workers-child-took-a-task.md)
- [In a restored cluster, generations fell at a new site](generations-fell-at-a-new-site.md)

### Feeds and searches

- [`viewq events` ended without its cursor](events-ended-without-a-cursor.md)
- [The feed of many zones had silent gaps](feed-places.md)
- [A follower stayed at a cut-off node](follower-stayed-at-a-cut-off-node.md)
- [A waiting read from `now` skipped events](now-was-read-twice.md)
- [A search trusted its node's map](old-maps-hid-zones.md)
- [Python's endless feed ended](python-feed-ended.md)
- [A search by lock missed blocked tasks](search-missed-blocked-tasks.md)
- [A fast clock could still hide expired events from a new reader](fast-clock-hid-expired-events.md)
- [Searches showed the tasks of a zone that had been given back to a site](given-back-zone-in-searches.md)
- [A reader that was away over two restores was told a wrong place](reader-away-over-two-restores.md)
- [Two more readers got 410 though they had missed nothing](two-more-false-expiries.md)
- [A reader of hundreds of groups was sent past unread events](many-groups-over-two-restores.md)

### Old, damaged and misplaced disks

- [A wrong data path could displace groups that it had never heard of](admitted-by-too-few-groups.md)
- [A copy of a node was admitted beside the original](cloned-nodes.md)
- [A displaced disk completed a flush, and acknowledged claims vanished](displaced-disk-counted.md)
- [A drained node on a wrong data path took groups' only copies](drained-node-on-a-wrong-path.md)
- [RocksDB's own faults were taken for damage](fault-taken-for-damage.md)
- [A node's former disk can pass for intact](former-disk-can-pass-for-intact.md)
- [A log that was cut short passed for intact](log-cut-short.md)
- [A machine that was restored with its memory voted with old state](machine-restored-with-its-memory.md)
- [A node on a wrong data path took the only copies of moving groups](moves-to-a-wrong-path.md)
- [Old data directories that still passed for current](old-disks-that-still-passed.md)
- [Seeds in which a group waits after many wrong data paths](seeds-on-many-wrong-paths.md)
- [A snapshot hides a failed write-back](snapshot-hides-a-failed-write-back.md)
- [Start-up misjudged a sound log, and spoiled a store that it set aside](sound-data-judged-badly.md)
- [A stale witness made nodes set their newest data aside](stale-witness.md)
- [A power cut that tore RocksDB's manifest](torn-manifest.md)
- [A wrong data path after an upgrade founded an empty cluster](wrong-path-after-an-upgrade.md)
- [Damage that RocksDB's own check does not find](damage-that-rocksdb-does-not-check.md)
- [A sector that always fails to read](sector-that-always-fails.md)

### Backups, founding and recovery

- [`cluster.map` was stale or unused, and a recovery emptied intact groups](added-nodes-without-a-map.md)
- [A backup failed on a slow link](backup-on-a-slow-link.md)
- [A backup could be damaged in transit, or give up too soon](backups-damaged-or-given-up.md)
- [A node with a read-only directory started moved groups empty](empty-start-from-a-map-without-moves.md)
- [First nodes that were installed anew founded a second cluster](first-nodes-installed-anew.md)
- [A node that a restore had left out kept an earlier release's cluster waiting](left-out-node-vetoed-a-restore.md)
- [A node that a restore left out took groups' only copies](moves-to-a-node-left-out-of-a-restore.md)
- [Putting back an outranked copy needed the consent to lose every task](putting-back-asked-to-lose-everything.md)
- [A recovered directory could lose revocations, and use a version twice](recovering-the-directory.md)
- [A recovery emptied a group that had moved away](recovery-by-a-map-from-mid-move.md)
- [A recovery's plan left out the nodes that a group was moving to](recovery-left-out-a-moves-targets.md)
- [A recovery passed over the surviving copy](recovery-passed-over-the-survivor.md)
- [A recovery started groups empty without saying so](recovery-started-groups-empty.md)
- [Two nodes that were replaced at their own addresses left groups beyond recovery](replaced-in-place-beyond-recovery.md)
- [A recovery preferred a restored backup to a group's live history](restore-over-a-group-that-has-served.md)
- [A restored secure cluster refused every request, while `status` said that all groups serve](restored-cluster-without-a-map.md)
- [Tokens after a restore](tokens-after-a-restore.md)
- [A backup succeeded, and lacked a whole site](backup-lacked-a-site.md)
- [No backup can be made while a site is away](backup-while-a-site-is-away.md)
- [A recovered directory never learned what it had forgotten](directory-learns-back.md)
- [A group was founded again, empty](founding-that-never-reached-the-directory.md)
- [`recover` did not find a last copy that was only set aside](recover-missed-a-copy-that-was-set-aside.md)
- [A restore reordered held tasks, and dropped a running release](restore-and-held-tasks.md)
- [A restore with the printed options deleted events](restore-deleted-events.md)
- [A restored cluster gave tasks out before `resume`](restored-update-made-an-open-queue.md)
- [`resume` undid a supervisor's pause](resume-undid-a-pause.md)
- [Two restores of a backup that was dated ahead shared their tokens](backup-dated-ahead.md)
- [`backup` failed behind a balancer that spreads connections](backup-through-a-balancer.md)
- [A recovered group could serve before the directory had the operator's maps](group-recovered-ahead-of-the-files.md)
- [Groups that were restored late waited without saying what helps](late-restore-lost-the-directory.md)
- [A restored group fell to level 1, and a recovered one rose too soon](level-after-a-restore-or-recovery.md)
- [Hosts that restored with different releases got different replicas](restore-by-two-releases.md)
- [After a restore, a Worker completed an earlier task of the same id](restore-completed-a-namesake.md)
- [A restore hid a Worker's predecessor](restore-hid-a-predecessor.md)
- [A move or a new site after a recovery kept a forgotten site out for good](forgotten-site-kept-out.md)
- [A directory that was recovered at level 1 took forgotten nodes for removed](recovered-at-the-first-level.md)
- [A recovery of the directory brought a removed node back](removed-node-came-back.md)
- [A restored group ended leases in its first 30 seconds](restore-gave-leases-no-grace.md)
- [Importing a second owner's tasks changed their locks](set-aside-names-were-cleaned.md)
- [`import` refused a second owner's blocked tasks](set-aside-steps-out-of-order.md)
- [After a restore, `replace` founded a waiting group empty](added-node-founded-a-restored-group-empty.md)
- [A zone that had moved between two forgotten sites had no owner](zone-between-forgotten-sites.md)
- [`status` did not name the tasks that a replaced site had set aside](status-missed-a-replaced-site.md)
- [`recover --yes` needed no consent just after an interrupted recovery of the directory](consent-skipped-before-the-first-map.md)
- [A repeated `recover` gave up a moved zone whose last copy was being made](recover-missed-a-copy-under-way.md)
- [Two recoveries from one map give out the same numbers](second-recovery-from-one-map.md)

### Leases, sessions and time

- [A node that woke to a long backlog applied requests that had been given up](backlog-after-a-pause.md)
- [Wall clocks that jump while every replica is down](clocks-that-jump-in-an-outage.md)
- [A deferral changed the order of a session's writes](deferral-reorders-a-session.md)
- [A deferred holder loses its lease](deferred-holder-loses-its-lease.md)
- [A million delays seemed to end late](delays-that-seemed-late.md)
- [Finished ids outlast downtime](finished-ids-outlast-downtime.md)
- [Idle groups wrote each second](idle-groups-wrote-each-second.md)
- [A dead sequencer's late messages hid an outage](late-word-hides-an-outage.md)
- [A switch to requeue can take a waiting holder's task](lease-at-a-switch-to-requeue.md)
- [A lease ended in an outage, without its grace](lease-ends-in-an-outage.md)
- [Waiting for merges cost robots their tasks](leases-waited-for-merges.md)
- [An empty /proc/uptime halted the node](masked-uptime-halted-a-node.md)
- [An opening that was held up between two nodes ended a newer session](opening-held-on-a-relay-link.md)
- [An opening that waits out a short pause can end a newer session](opening-in-a-short-pause.md)
- [An opening that follows another at once is refused if it is held up](opening-just-after-another.md)
- [A waiting holder's overdue task got a lease that could end](overdue-task-given-a-lease.md)
- [Overdue when a queue begins to requeue](overdue-when-a-queue-begins-to-requeue.md)
- [A restart set a quiet group's time back](quiet-time.md)
- [A holder that a full disk refused lost its task](refused-holder-loses-its-lease.md)
- [A replayed extension told a replaced robot that it could move](replaced-robot-extended.md)
- [Resolve failed after a restart, and old results hid lost tasks](resolve-after-reopening.md)
- [A stale release after a revival](stale-release-after-a-revival.md)
- [Wrong wall clocks outvoted replicas that had kept running](wall-clocks-outvoted-survivors.md)
- [A write took effect just after its 504](write-applied-after-its-504.md)
- [A move made other zones' requeues 15 s late](former-neighbour-taken-for-silent.md)
- [A site did not watch its holder's node](holder-unwatched-by-its-site.md)
- [A line end behind a waiting claim held up all requeues](line-end-held-requeues.md)
- [Connections that sent nothing stopped all requeues](silent-strangers-held-requeues.md)
- [The dashboard took back a task that it had not shown](take-back-released-an-unseen-task.md)
- [A read behind a waiting claim held up all requeues](pipelined-read-held-requeues.md)
- [One completion that a low disk refused stopped its group's requeues](refused-complete-held-requeues.md)
- [A successor waited too little just after a restart of all replicas](restart-understated-a-lease.md)
- [Strangers that began handshakes stopped all requeues](speaking-strangers-held-requeues.md)
- [A flush lost seven seconds, and a copy outlived its 504](late-word-hid-an-outage-from-copies.md)
- [An opening that was given up within 100 ms ended the next session](opening-given-up-within-100-ms.md)
- [A call that waited for a job missed its deadline](parked-call-missed-its-deadline.md)
- [A claim that a leaving replica passed on was answered late](passed-on-claim-got-more-time.md)
- [A refused holder stopped other zones' requeues](refused-holder-stopped-other-zones.md)
- [A slow client among strangers stopped all requeues, or was kept out](slow-client-among-strangers.md)
- [A sequencer that woke from a pause stopped its groups' leases for 30 s](waking-sequencer-held-leases.md)
- [Wall clocks that jumped while nodes waited erased results](clocks-jumped-while-nodes-waited.md)

### Moves

- [Draining a node that could not save the map made another refuse its zones](drain-of-a-node-that-cannot-save-the-map.md)
- [A drained node that was cut off stayed behind its load balancer](drained-node-cut-off-said-serving.md)
- [Groups of three that waited for ever](groups-of-three-that-waited.md)
- [A group of one that had just moved was out of reach while the directory was down](moved-group-of-one-without-the-directory.md)
- [A group of one answered `no_quorum` as it changed hands](no-quorum-as-a-group-of-one-changes-hands.md)
- [A healthy cluster answered `no_quorum` during a move](no-quorum-during-a-move.md)
- [A node with a read-only directory followed no move after the upgrade](read-only-node-directory.md)
- [Groups of one refuse a few requests when cluster changes come in quick succession](refusals-between-quick-changes.md)
- [Replacing every node never ended, and the log advised deleting the only copy](replacing-every-node.md)
- [Groups without a majority kept other groups from being rebuilt](stopped-groups-blocked-other-moves.md)
- [Moves of groups that served were called off again and again](turns-that-go-round.md)
- [An undrain soon after a drain had a healthy cluster answer `no_quorum`](undrain-refused-group-of-one.md)
- [A node that missed a split started the child without a vote](child-started-without-its-vote.md)
- [A split's copy that did not fit stopped other groups](copies-that-did-not-fit.md)
- [A new site gave an idle zone's tokens out again](new-site-repeated-tokens.md)
- [`replace` could not mend a new site whose node had died](new-site-with-a-dead-node.md)
- [A split waited for a dead replica](split-waited-for-a-dead-replica.md)
- [A split kept twice the room for finishing its tasks](split-counted-finishing-room-twice.md)
- [A split waited for a replica that had stopped](split-waited-for-a-stopped-replica.md)
- [A split that could no longer finish waited for ever](split-that-waited-for-ever.md)
- [An interrupted `cluster split --again` split once more when it was repeated](repeated-split-again.md)

### Slow nodes and links

- [After an outage of network and disks, every replica waited 10 s for the others](all-waited-for-each-other.md)
- [An import on a network of 100 Mbit/s made groups fail over](busy-link-taken-for-bad.md)
- [A node whose round trip was over 500 ms never rejoined](far-node-never-rejoined.md)
- [A late copy of a log's beginning stopped a follower](late-beginning-of-the-log.md)
- [A load that is faster than the links holds up other requests](load-faster-than-the-links.md)
- [Healthy sequencers stood back in turn on long links, and the group stopped](long-links-taken-for-slow.md)
- [A busy node with many peers on a slow network kept losing its groups](many-peers-on-a-slow-network.md)
- [A reset on a new peer connection halted the node](resets-and-passing-errors.md)
- [Saturated nodes are taken for silent, and refuse late](saturated-nodes.md)
- [A sequencer behind a bad link was never replaced](sequencer-behind-a-bad-link.md)
- [A sequencer that could receive little kept its role](sequencer-with-a-slow-intake.md)
- [A group with slow disks served nothing](slow-majority-served-nothing.md)
- [One slow replica stopped the others](slow-replica-stopped-the-others.md)
- [A replica that installed a snapshot gave its writes up too soon](snapshot-answered-too-soon.md)
- [Snapshots that the log's trimming spoiled](spoiled-snapshots.md)
- [Each connection that was reset early logged a stack trace](warning-for-each-reset.md)
- [A follower never caught up while a job ran](follower-never-caught-up-during-a-job.md)
- [A node that is short of CPU is taken for silent](starved-node-looks-frozen.md)

### Full disks

- [Cancels used up a full disk's reserve](cancels-outran-the-merges.md)
- [Cancels kept claims off a full disk](cancels-starved-claims.md)
- [Large claims used up a small disk's reserve](claims-outran-the-merges.md)
- [A cold start never ended beside a slow disk](cold-start-beside-a-slow-disk.md)
- [A file system without limits counted as full](file-systems-without-limits.md)
- [A node with a low disk could not be replaced under load](low-disk-could-not-be-replaced.md)
- [A disk without inodes, and a stop that never ended](out-of-inodes.md)
- [Lapsed leases used up a small disk's reserve](requeues-outran-the-merges.md)
- [A drain stops if another program takes the reserve](reserve-taken.md)
- [Expired results stayed on a quiet disk](results-left-on-disk.md)
- [A node whose disk was too small hung for good](small-disk-deadlock.md)
- [A node whose disk was too small gave up too little, too late](small-disk-gave-up-too-little.md)
- [A disk that was too small slowed the others' enqueues](small-disk-slowed-the-others.md)
- [A node did not start on a full disk](start-on-a-full-disk.md)
- [After an upgrade on tiny full disks, the cluster does not serve](upgrade-on-a-tiny-full-disk.md)
- [A drain used up the reserve](a-drain-used-up-the-reserve.md)
- [A full disk hid that an operation was decided](full-disk-hid-decisions.md)
- [A group that fitted only in a small node's reserve stayed a replica short](replica-that-fits-only-in-the-reserve.md)
- [Bulk updates on full disks stopped the cluster](updates-used-up-the-reserve.md)
- [The lease of a holder that a low disk refuses grows](refused-holders-lease-grows.md)
- [A group without a majority pinned its node's log](waiting-group-pinned-the-log.md)

### Overload and memory

- [Requests without a deadline behind a blocked apply thread](blocked-apply-thread.md)
- [The budget depends on a hint](budget-depends-on-a-hint.md)
- [One zone or stopped group used up what all share](budgets-that-zones-share.md)
- [A burst of batches held up every other client of the node](burst-of-batches.md)
- [Entries that fill the heap](entries-that-fill-the-heap.md)
- [A flood of batches starved the other clients of its zone](flood-starved-its-own-zone.md)
- [The retries of one large enqueue stopped its group](large-retry-without-end.md)
- [A repeated id hurries merges](repeated-id-hurries-merges.md)
- [Searches kept other zones' reads waiting](searches-kept-the-turn.md)
- [Memory that no share counted](uncounted-memory.md)
- [Readers of many groups were charged to nobody](readers-of-many-groups-were-free.md)

### The API

- [A balancer's check that turned a partial outage into a total one](balancer-check.md)
- [Edges of the HTTP port](http-edges.md)
- [A made-up id cannot be named](made-up-id-cannot-be-named.md)
- [A name that differed by a dash and a space was not found](name-with-a-dash-and-a-space.md)
- [Payloads compared inexactly](payloads-compared-inexactly.md)
- [A search believed a node that was cut off](search-beside-a-cut-off-node.md)
- [A search misses a held task](search-misses-a-held-task.md)
- [The HTTP recipe handed over a task that another robot held](recipe-timed-only-the-headers.md)
- [A running recall was said not to have happened](running-operation-called-undecided.md)

### Tokens and certificates

- [A node that was added during a change of the authority could not join](added-node-trusted-one-authority.md)
- [A certificate that became valid while it was tried was refused for good](certificate-valid-during-its-rehearsal.md)
- [The list of revocations stays full after the signing key is replaced](full-list-of-revocations.md)
- [On a nearly full node, a herd's newcomers evicted each other](newcomers-evicted-each-other.md)
- [A host that was installed again took voided tokens](old-signing-key-on-a-reinstalled-host.md)
- [One node that refused the token stopped `status` and `can-stop`](one-node-refused-the-token.md)
- [Hosts that were installed again took revoked tokens](reinstalled-hosts-forget-revocations.md)
- [`renew` wrote a certificate that the node did not trust](renew-wrote-an-untrusted-certificate.md)
- [`renew` wrote certificates that no node could use](renewal-beside-a-second-authority.md)
- [`renew` could not move the expiry](renewal-under-an-ending-authority.md)
- [`revoke --name` left one of the name's tokens working](revocation-by-name-misses-a-token.md)
- [`revoke` said nothing of the nodes that had missed it](revoke-beside-a-stopped-node.md)
- [A node behind a slow link took a revoked token](revoked-token-behind-a-slow-link.md)
- [A node took a revoked token while its neighbour was still getting the map](revoked-token-behind-a-stale-neighbour.md)
- [Revoked tokens that still worked](revoked-tokens.md)
- [A slow newcomer lost its seat before far older strangers](sheltered-connection-went-first.md)
- [A signing key in PKCS #1 was refused](signing-key-in-pkcs-1.md)
- [Two nodes that had missed a revocation vouched for each other](stale-nodes-vouched-for-each-other.md)
- [What a stranger's connections could hold](strangers-connections.md)
- [A starting node waited without end for a map that no running node had](wait-for-a-map-that-nobody-has.md)
- [A revoked admin read on in a backup](backup-outlived-its-token.md)
- [A large revocation was never confirmed](large-revocation-never-confirmed.md)
- [After 100,000 revocations no more can be made](limit-of-revocations.md)
- [A limited token took a task that was being moved out of its queue](limited-token-and-a-moving-task.md)
- [A revoked token worked after a recovery](returning-node-kept-a-revocation.md)
- [An upgraded node passed a limited token's claim to a node of 0.3.0](limited-claim-passed-to-an-old-node.md)
- [At level 1, a slow group never served a limited token's claim by id](limited-claims-in-a-slow-group.md)
- [A host that had missed the voiding of its signing key let revoked tokens through](voided-key-at-a-host-that-missed-it.md)

### The Java client

- [Abandoned calls held up a Java session for minutes](abandoned-calls-held-up-a-session.md)
- [A claim on a slow downlink took many times as long as its answer needs](claim-on-a-slow-downlink.md)
- [One group without a majority made a Java client refuse all its zones](dead-group-filled-a-client.md)
- [Another process's `resolve` broke a session's order](foreign-resolve-breaks-the-order.md)
- [The Java client's alarm piled up timers](java-alarm-piles-up-timers.md)
- [The Java client sent a batch for ever on a link that was too slow for it](java-batch-too-large-for-its-link.md)
- [The Java client followed the map into another cluster](java-client-follows-the-map-astray.md)
- [An enqueue expired while it waited for disk space](java-enqueue-expired-while-it-waited.md)
- [The Java client missed its one way into the cluster](java-few-ways-in.md)
- [Hedged copies clogged a slow link](java-hedges-clog-a-slow-link.md)
- [A late answer told a robot that it held a task](java-late-answers.md)
- [The Java example robot repeated a pick, and a crash](java-robot-repeats-itself.md)
- [The Java example robot completed a task that it had not picked](java-robot-skipped-a-pick.md)
- [A hedged copy's late answer passed for the check](java-second-late-answer.md)
- [A second run broke a session's order](java-second-run-breaks-the-order.md)
- [Half a surrogate pair, a request with an id, and TLS at a plain node](java-small-faults.md)
- [The Java client failed calls that had a good token](java-stale-refusals.md)
- [Java producers waited for ever at one low disk](java-stayed-with-a-low-disk.md)
- [A call went on after `orTimeout`](java-timed-out-future-goes-on.md)
- [A node that had been cut off gave a robot a task that another held](late-first-answer-from-a-node-that-was-cut-off.md)
- [A late `held_by` said that a busy robot held nothing](late-list-of-held-tasks.md)
- [The Java client called applied writes refused](late-refusal-of-a-token.md)
- [A token supplier's checked exception ended a Java Worker](checked-exception-of-a-token-supplier.md)
- [An idle Java client loses a zone whose former nodes have all gone](idle-client-lost-a-moved-zone.md)

### The Python client

- [A call under way made the Python client forget to prefer its zone's replicas](python-call-undid-its-zones-replicas.md)
- [A cluster id with a newline made Python retry for ever](python-cluster-id-with-a-newline.md)
- [A Ctrl-C could leave a Python session locked](python-ctrl-c-kept-the-turn.md)
- [The Python client followed the map into another cluster](python-follows-the-map-elsewhere.md)
- [A signal handler could still hang the Python client](python-handler-and-shared-locks.md)
- [A signal handler overtook an operation whose ID was being saved](python-handler-in-before-send.md)
- [Large requests never ended in Python and the recipe](python-large-transfers.md)
- [Python and the recipe passed on tasks that had been taken away](python-late-answers.md)
- [Python refused good authorities, and `close` left a claim alive](python-trust-and-close.md)
- [The Python client hung although nodes served](python-loses-the-nodes.md)
- [Python called the release of a ready task invalid](python-release-of-a-ready-task.md)
- [Python released a task that had changed since its read](python-released-a-changed-task.md)
- [The Python example robot repeated a task](python-robot-repeats-a-task.md)
- [A signal handler that used a busy Python session deadlocked](python-signal-handler.md)
- [The Python client stayed on a useless connection](python-sticks-to-a-connection.md)
- [One node that refused a token captured Python clients](python-stuck-to-a-refusing-node.md)
- [Python and the recipe said "not applied" behind a proxy](python-trusts-a-gateway.md)
- [Calls under asyncio outlasted their timeout](asyncio-calls-outlasted-their-timeout.md)
- [An asyncio feed ended for its second consumer](shared-asyncio-feed-ended.md)
- [An asyncio feed from "now" began late, in silence](asyncio-feed-began-late.md)
- [On Python 3.11, `close()` in a signal handler could hang](one-lock-for-all-bodies.md)
- [With TLS, a child of `fork` can hang in its first call](fork-during-a-handshake.md)

### Commands

- [`can-stop` said yes beside a full disk, or a broken link](can-stop-beside-a-full-disk-or-a-broken-link.md)
- [`can-stop` said yes beside a slow disk, or one that had frozen while idle](can-stop-beside-a-slow-or-idle-disk.md)
- [`can-stop` said yes while another node's disk had stalled](can-stop-beside-a-stalled-disk.md)
- [`cluster drain` failed after it had made its change](change-failed-after-it-was-made.md)
- [`cluster add` blamed the directory for an earlier release](cluster-add-against-an-earlier-release.md)
- [A command called a refused operation unknown](command-calls-a-full-disk-unknown.md)
- [Commands that exited with 0 and did nothing, or the opposite](commands-that-did-nothing.md)
- [The operator's commands failed when they were needed](commands-when-machines-are-off.md)
- [A command said "nothing changed" after it had made its change](denied-after-the-change.md)
- [Settings files were written with the locale's digits](digits-in-settings-files.md)
- [An edited `nodes` in `client.toml` was overwritten](edited-client-file-overwritten.md)
- [Commands left parts of files on a full disk](half-written-files-of-commands.md)
- [The host's locale](host-locale.md)
- [`--paused null` resumed a queue](null-meant-false.md)
- [Nodes whose addresses were edited started without a word, and never met](renumbered-in-node-toml.md)
- [Three small faults of commands](small-faults-of-commands.md)
- [`status` promised a spare failure beside a broken link](status-beside-a-broken-link.md)
- [`init` made a cluster that could not serve](too-many-groups-for-a-node.md)
- [The version number](version-number.md)
- [Commands hung when a host died in the middle of an answer](commands-hung-in-mid-answer.md)
- [An export without rows was refused](empty-export-refused.md)
- [A forbidden claim made a worker drop its completions](forbidden-claim-dropped-completions.md)
- [A holder that asked by `resolve` lost its task](refused-resolve-held-nothing.md)
- [Small pages of the feed never reached moved zones](small-pages-missed-moved-zones.md)
- [A host name with an underscore ended in a stack trace](underscore-in-a-host.md)
- [Calls that waited for a job flooded the log, and ticks starved](calls-that-wait-for-a-job.md)
- [Five checks had been made weaker](checks-made-strict-again-in-0.4.md)
- [Setting the clock forward ended Java's `job.sleep`](clock-step-ended-a-sleep.md)
- [Contradictions in the manual of 0.3.0](contradictions-in-the-manual.md)
- [A listing's cursor showed other workers' claim tokens](cursor-showed-claim-tokens.md)
- [An exception that could not be described kept its task for ever](exception-that-could-not-be-described.md)
- [More gaps and false expiries in the feed of many zones](feed-after-moves-and-sites.md)
- [An idle Python client lost its cluster](idle-python-client-lost-its-cluster.md)
- [The only replica that could lead waited 11 s](lagging-hub-waited.md)
- [A sequencer that lagged in applying stopped all timers](lagging-sequencer-kept-its-role.md)
- [A paged listing missed or repeated a wave whose priority changed](listing-beside-updates.md)
- [A lossy uplink moved its site's own sequencers](lossy-uplink-moved-sequencers.md)
- [Metrics showed a node's first 2,000 queues](metrics-showed-the-first-queues.md)
- [No session opened while most disks were slow](no-session-on-slow-disks.md)
- [Power cuts stretched a retry window](power-cuts-stretched-the-window.md)
- [A site stopped watching a node that had restarted](restarted-node-unwatched-by-a-site.md)
- [A Python Worker reported a result as it was later](result-changed-before-its-report.md)
- [An import did not name a row far behind a dead task](row-far-behind-a-dead-task.md)
- [New nodes and backups took `keep_events` from one node](settings-from-one-node.md)
- [Python's `follow` failed at the seventh new token in one wait](seventh-rotation.md)
- [The simulator tested the level that no new cluster has](simulator-tested-the-old-level.md)
- [A slow node told balancers that all was well](slow-node-kept-its-clients.md)
- [An asyncio `stop` did not wait in a task that a handler had started](stop-from-a-spawned-task.md)
- [A storm of dials when all nodes returned](storm-when-all-nodes-return.md)
- [Sixteen stuck reads held up an asyncio client's other zones](stuck-reads-held-up-other-zones.md)
- [A second owner's tasks vanished when a forgotten site came back](tasks-of-a-second-owner.md)
- [A Python Worker with 1,000 handlers lets short leases lapse](thousand-python-handlers.md)
- [Threads that shared a feed got each event twice](threads-shared-a-feed.md)
- [A refused holder lost its task if its retry went to a node that froze](retry-at-a-node-that-froze.md)
- [A disk from before a snapshot kept its vote](snapshot-that-no-witness-saw.md)
- [Beside 0.3.0's damaged locks, an upgraded node gave a pallet to a second robot](mended-replica-beside-damaged-ones.md)
- [The bench's reader of events hung within a page](reader-hung-within-a-page.md)
- [`status` on a busy host called a healthy cluster down](status-blamed-the-cluster.md)
- [`can-stop` said yes to a restart that made a group wait](can-stop-beside-damaged-locks.md)

### Import

- [Following import's advice added rows twice](import-advice-doubled-rows.md)
- [A drawn cell's second line in the first column became a task](import-drawn-first-column.md)
- [A file that is edited between an interruption and its rerun](import-edited-meanwhile.md)
- [Rules, footers and ditto marks were imported](import-false-tasks.md)
- [Two imports of /dev/stdin refused each other](import-from-dev-stdin.md)
- [Rows that an import dropped](import-lost-rows.md)
- [Tables that an import misread](import-misreadings.md)
- [An import over a slow uplink never got a task in](import-on-a-slow-uplink.md)
- [More plain tables refused, and a total under one row](import-plain-tables-refused.md)
- [A stray quote under quoted headings swallowed rows](import-stray-quote-under-quoted-headings.md)
- [An import that is suspended, edited and run again](import-suspended.md)
- [Plain rows refused as totals, and totals that passed](import-totals-by-their-sums.md)
- [First tasks and totals that had a second reading](import-two-readings.md)
- [A first row was taken for the header](first-row-taken-for-a-header.md)
- [An import of steps ended in a stack trace](import-of-steps-crashed.md)
- [An import succeeded with rows that would never be done](import-reported-doomed-rows.md)
- [An import skipped a batch, and could not be finished](import-skipped-a-batch.md)
- [One unchanged line let a labelled import double the others](label-with-an-optional-field.md)
- [A labelled import doubled its rows after a change of columns](label-with-other-columns.md)
- [A slip in the heading `after` or `tag` went into the payload](misspelt-after-and-tag.md)
- [Some edits still doubled a labelled import](label-counts-its-tasks.md)
- [A file that was first imported at level 1 doubles its edited rows](label-from-level-1.md)
- [A row whose mistyped queue came in a later run was doubled](label-missed-a-later-queue.md)
- [A row that came alone into a mistyped queue was doubled](label-in-a-queue-left-out.md)

### The dashboard and alerts

- [The dashboard denied a release that had happened](browser-repeats-a-release.md)
- [The dashboard and the alert ignored broken links](dashboard-and-alert-beside-a-broken-link.md)
- [A device's token made the dashboard's look-ups seem to fail](dashboard-look-up-with-a-devices-token.md)
- [The dashboard said that a task had left the list, when its group had not answered](dashboard-task-of-a-silent-group.md)
- [The dashboard freed the wrong pallet, or misled](dashboard-wrong-pallet.md)
- [A live button slid under the finger when a list's last row left](last-row-leaves.md)
- [A double tap closed a refused release unseen](refusal-closed-unseen.md)
- [Alerts that stayed silent](silent-alerts.md)
- [One old map silenced the alert for stuck moves](stuck-moves-beside-an-old-map.md)
- [Two slow surveys seemed to hold up a node's own report](two-slow-surveys.md)
- [The dashboard recalled and redrove tasks that it had not counted](bulk-action-covered-newcomers.md)
- [The dashboard left out dependants, and called a growing queue falling](dashboard-misleading-words.md)
- [A recall's dialog said "up to 1 other task", and 3,001 were cancelled](recall-exceeded-its-bound.md)
