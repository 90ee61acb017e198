# The journal

Each entry records one design decision, measurement or bug: the problem, the options that were tried with their numbers, and why one was chosen.
An entry describes the code as it was when the entry was written. The [manual](../docs/README.md) describes the present, and lists the [bugs that are still open](../docs/reference/known-issues.md).

[Design decisions](#design-decisions) come first, then [measurements](#measurements), then [bugs](#bugs).
Start with [the flush](decisions/flush-and-primary-partition.md), [operation IDs](decisions/operation-ids.md) and [storage](decisions/storage.md).
`scripts/index-journal` writes this page.

## Design decisions

### Backups, founding and recovery

- [A promotion, and its fence](decisions/promotion-and-its-fence.md)
- [A split that no map knows comes back from its parent](decisions/splits-that-no-map-knows.md)
- [A standby's copies](decisions/standby-copies.md)
- [Claim tokens that are ahead of the clock](decisions/tokens-ahead-of-the-clock.md)
- [Custody of copies, and one change at a time](decisions/custody-of-copies.md)
- [The switch, the gap and the way home](decisions/the-way-home.md)
- [What a lost history cannot tell](decisions/what-a-lost-history-cannot-tell.md)
- [What a promotion can know of its loss](decisions/what-a-promotion-can-know.md)
- [Where a group's tasks are](decisions/where-a-groups-tasks-are.md)
- [Where an era begins](decisions/where-an-era-begins.md)
- [Which assumptions are needed, and which were only unfixed](decisions/assumptions-revisited.md)

### Exactly once

- [A late copy of a request undid what its client had done since](decisions/late-copies.md)
- [An opening names the session that it replaces](decisions/openings-in-order.md)
- [Changing what a verb does](decisions/changing-a-verb.md)
- [Enqueues without a session, and a read-only configuration](decisions/producers-without-ceremony.md)
- [One rule for a new era](decisions/one-rule-for-a-new-era.md)
- [Operation IDs and remembered results](decisions/operation-ids.md)
- [Remembering the earlier steps of an open order](decisions/earlier-steps.md)
- [What a refusal proves behind a proxy, and which answers have a date](decisions/refusals-behind-proxies.md)
- [What makes a repeated id a conflict](decisions/repeated-ids.md)
- [What the windows and the result log buy](decisions/backlogs-and-results.md)
- [When a client may say "not applied"](decisions/unknown-outcomes.md)

### Feeds and searches

- [A feed's first page fixes a place in every group](decisions/feed-cursors.md)
- [Naming a history in a cursor](decisions/naming-a-history.md)

### Full disks

- [One rule for the room that a whole copy takes](decisions/room-for-copies.md)

### Overload and memory

- [A late answer is no reason to dial](decisions/no-dial-for-lateness.md)

### Replication and failover

- [A claim that may wait owes a receipt](decisions/long-polls-owe-an-answer.md)
- [A node that keeps stalling](decisions/starved-nodes.md)
- [A node's return, and its first flush](decisions/quiet-return.md)
- [A quick start when all nodes restart](decisions/quick-start.md)
- [Cheap dials, and a standby for every client](decisions/standbys.md)
- [Finding a network that is back](decisions/lost-network.md)
- [How soon an HTTP client should give up on a node](decisions/http-retries.md)
- [Judging links by probes and repairs](decisions/judging-paths.md)
- [Large requests go ahead in slices](decisions/slices.md)
- [Leaving a sequencer that is late or slow](decisions/early-takeover.md)
- [Measuring downtime](decisions/downtime.md)
- [Moving a group's replicas](decisions/roster-moves.md)
- [Noticing that a node has failed](decisions/noticing-failure.md)
- [Old disks, and a damaged last batch, after a reboot](decisions/old-disks.md)
- [One judge of slow links, which compares them](decisions/comparing-links.md)
- [Restarts in turn, and two failures at once](decisions/restarts-in-turn.md)
- [Scenarios for untidy failures](decisions/failover-scenarios.md)
- [Slow links](decisions/slow-links.md)
- [Slow nodes, idle groups and backlogs under load](decisions/slow-nodes-under-load.md)
- [State transfer: finishing, and finishing soon](decisions/state-transfer.md)
- [The Java client: order, hedging and giving up](decisions/client-failover.md)
- [The flush and the primary-partition rule](decisions/flush-and-primary-partition.md)
- [What was left of a failover's wait](decisions/what-a-failover-leaves.md)
- [Where acknowledgements go](decisions/acknowledgements.md)
- [Why a cluster's first failover took three seconds](decisions/first-failover.md)

### Speed and overload

- [A beat for the ordering thread, and rounds only for fleets](decisions/beat.md)
- [A heap that follows the live data](decisions/heap-follows-live-data.md)
- [A limit above all of the window's floors](decisions/flight-limit.md)
- [Bulk load](decisions/bulk-load.md)
- [Carrying busy rows across checkpoints](decisions/carried-rows.md)
- [Checking a write from its frame](decisions/checking-frames.md)
- [Client connections: flow control and the way back for replies](decisions/client-connections.md)
- [Events stay bytes until they leave the node](decisions/events-as-bytes.md)
- [Fewer bytes for the disk](decisions/fewer-bytes.md)
- [Huge pages for ZGC's heap](decisions/huge-pages.md)
- [One heap for all groups](decisions/memory.md)
- [One object for a request, from its port to its reply](decisions/one-call.md)
- [Overload](decisions/overload.md)
- [Reading ahead of the apply thread](decisions/reading-ahead.md)
- [Reading clients in rounds](decisions/read-rounds.md)
- [Requests that are passed on](decisions/passed-on-requests.md)
- [Reusing the log's segments early](decisions/log-reuse.md)
- [Rows that are their own slots, and names that stay bytes](decisions/rows-as-objects.md)
- [Stampedes](decisions/stampedes.md)
- [The CPU of a request outside the state machine](decisions/request-path.md)
- [The apply path](decisions/apply-path.md)
- [The claim that has waited longest gets the task, at any node](decisions/waiting-at-any-node.md)
- [The garbage collector](decisions/garbage-collector.md)
- [Thread layout](decisions/threads.md)
- [What a request costs over HTTP](decisions/http-cost.md)
- [What an idle node costs](decisions/idle-cost.md)
- [Who encodes a client's requests](decisions/client-encoding.md)
- [Why saturation got slower than in 0.2.0](decisions/saturation.md)
- [Writes are applied from the log's bytes](decisions/applying-from-bytes.md)
- [Writing back in slices](decisions/write-back-in-slices.md)

### Tasks and storage

- [A limit on late requeues](decisions/requeue-grace.md)
- [Adding level 2](decisions/level-2.md)
- [Backoff, crash loops, a freed lock, and rights to queues](decisions/attempts-claims-and-rights.md)
- [Blob files](decisions/blob-files.md)
- [Bounded entries](decisions/bounded-entries.md)
- [Bounding kept locks and wide enqueues](decisions/bounding-searches.md)
- [Coming due](decisions/coming-due.md)
- [Draining a full cluster](decisions/full-disks.md)
- [Events and times](decisions/events.md)
- [Finding a task by its id](decisions/hash-index.md)
- [Finding what is held under a name](decisions/search-by-name.md)
- [How tasks are stored](decisions/task-storage.md)
- [One meaning for each log entry](decisions/one-meaning-for-each-entry.md)
- [Orders that change](decisions/changing-orders.md)
- [Pages of held tasks follow their tokens](decisions/listing-of-moving-leases.md)
- [Replicated jobs, and forgotten queues](decisions/jobs.md)
- [Requeues wait for the holders that asked in time](decisions/holders-that-wait.md)
- [Restarts](decisions/restarts.md)
- [Runs](decisions/runs.md)
- [Several locks, with capacities](decisions/several-locks.md)
- [Storage: one shared log and one RocksDB](decisions/storage.md)
- [Tasks that wait for other tasks](decisions/steps.md)
- [The cost of a deep backlog](decisions/deep-backlog-reads.md)
- [The second day](decisions/second-day.md)
- [Turns during a job](decisions/turns-during-jobs.md)
- [Walks that grew with the state](decisions/walks-that-grow-with-the-state.md)
- [Waves, and a recall that holds at once](decisions/waves.md)

### Testing

- [A second reading of the tests of 0.4.0](decisions/second-reading-of-tests-in-0.4.md)
- [CI from 47 minutes to under 10](decisions/fast-ci.md)
- [Comparing the state machine with the last release](decisions/comparing-with-the-last-release.md)
- [Fitting the tests into ten minutes on two cores](decisions/test-time.md)
- [Five tests that each failed once on a loaded machine](decisions/failures-on-a-loaded-machine.md)
- [Five tests that had become weaker than in 0.2.0](decisions/tests-made-strict-again.md)
- [Leads that nobody has tried in 0.4.0](decisions/untried-leads-in-0.4.md)
- [Level 4, and what guards level 3](decisions/guarding-level-3.md)
- [Planted bugs, and what the checkers may see](decisions/planted-bugs.md)
- [The random tests of waves had most of their verbs refused](decisions/random-tests-had-their-verbs-refused.md)
- [The simulator runs the host and the relay](decisions/simulated-host.md)
- [The warehouse load](decisions/warehouse-load.md)
- [Three checks that had become easier than in 0.3.0](decisions/three-checks-restored.md)
- [Three tests had become easier than they were](decisions/three-tests-made-strict-again.md)
- [What the fault tests found](decisions/fault-findings.md)

### The Python client

- [A Python handler's children of `fork`](decisions/children-of-fork.md)

### The cluster

- [A revocation is a write in every group](decisions/revocations-in-every-group.md)
- [Adding a site to a running cluster](decisions/adding-a-site.md)
- [Backup and restore](decisions/backup.md)
- [Backups and fault runs around a split](decisions/backups-around-a-split.md)
- [Backups by site, and a lost site's way back](decisions/backups-by-site.md)
- [Grants, fences and adoption](decisions/grants-and-fences.md)
- [Guards against operators' mistakes](decisions/operators-mistakes.md)
- [Host names, and nodes that stay down](decisions/names.md)
- [How a client follows its site, and never goes back](decisions/clients-and-moved-sites.md)
- [Measuring a chain of sites](decisions/the-chain.md)
- [Moving zones: ownership and operation](decisions/moving-zones.md)
- [Old data is left to a frozen copy of 0.4.0](decisions/frozen-release.md)
- [Old files counted as permission to begin](decisions/old-files-found-nothing.md)
- [Placing sequencers by load](decisions/placing-by-load.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [Sites](decisions/sites.md)
- [Splits: cloning a group](decisions/splits.md)
- [TLS and tokens](decisions/tls-and-tokens.md)
- [The directory](decisions/directory.md)
- [What a thousand nodes would have tripped over](decisions/scale.md)
- [Who may found a group](decisions/founding.md)

### Tokens and certificates

- [Revoking a name](decisions/revoking-a-name.md)
- [Who may do what: one table for peers, and one for admins](decisions/who-may-do-what.md)

### Tools

- [A label names one file](decisions/label-names-one-file.md)
- [A manual that can be learnt in an hour](decisions/manual.md)
- [A worker in one call, and asyncio](decisions/workers.md)
- [An import that does not guess](decisions/import-refuses-to-guess.md)
- [Commands behind a tunnel](decisions/commands-behind-a-tunnel.md)
- [Events on the dashboard, and the readers as a user meets them](decisions/events-for-people-and-scripts.md)
- [How the dashboard sees the whole cluster](decisions/dashboard-survey.md)
- [Importing a file exactly once](decisions/import.md)
- [JVM options that a host sets](decisions/host-java-options.md)
- [Metrics of queues, from one node each](decisions/queue-metrics.md)
- [Repeating an interrupted split](decisions/repeating-a-split.md)
- [The Java client beside another protobuf runtime](decisions/other-protobuf.md)
- [The bench checks a zone without a lock for the whole zone](decisions/bench-ledger.md)
- [The dashboard for a supervisor](decisions/dashboard-for-a-supervisor.md)

### Workers

- [A restarted worker that need not wait](decisions/resuming-at-once.md)
- [Proving that all of a crashed program is gone](decisions/marking-a-workers-processes.md)
- [The clock by which a Worker judges its lease](decisions/lease-clocks.md)

## Measurements

- [A deep backlog, measured](measurements/deep-backlog.md)
- [A standby behind a poor uplink](measurements/measured-standby.md)
- [An independent check of 0.5.0's promises](measurements/independent-check-of-0.5.md)
- [Checks and promises that 0.6.0 has changed](measurements/checks-changed-for-0.6.md)
- [Every verb and bulk loads beside 0.4.0](measurements/every-verb-beside-0.4.md)
- [Failovers, stampedes and overload, as measured before 0.2.0](measurements/measured-failover.md)
- [Five hundred machines, with time to spare](measurements/a-thousand-machines.md)
- [Five real machines, with a deep backlog](measurements/five-machines.md)
- [Five real machines, with the new engine](measurements/five-machines-for-0.5.md)
- [Large clusters, as measured before 0.2.0](measurements/measured-scale.md)
- [Runs on many machines](measurements/real-machines.md)
- [Seeds and fault runs before 0.2.0](measurements/measured-seeds-and-faults.md)
- [Speed after the new modules and level 3](measurements/speed-after-the-modules.md)
- [The bench's scenarios and their targets](measurements/scenario-targets.md)
- [The checks that changed for 0.5.0](measurements/checks-changed-for-0.5.md)
- [The figures of release 0.3.0](measurements/release-figures.md)
- [The figures of release 0.5.0](measurements/figures-of-0.5.md)
- [The figures of releases 0.1.0 and 0.2.0](measurements/earlier-releases-figures.md)
- [The first version](measurements/first-version.md)
- [The histories that a standby must survive](measurements/standby-histories.md)
- [The new engine beside 0.4.0](measurements/the-new-engine.md)
- [The release checks of 0.5.0](measurements/release-checks-of-0.5.md)
- [The seeds that were run for 0.5.0](measurements/seeds-for-0.5.md)
- [Throughput, cost and disk, as measured before 0.2.0](measurements/measured-performance.md)
- [What a saturated cluster waits for](measurements/what-saturation-waits-for.md)
- [What the first fixes of 0.6.0 cost in speed](measurements/cost-of-the-first-fixes-of-0.6.md)
- [What the fixes of 0.4.0 cost](measurements/cost-of-the-fixes.md)
- [Where the time goes](measurements/where-the-time-goes.md)
- [Which tests stand behind each promise](measurements/tests-by-promise.md)

## Bugs

### Backups, founding and recovery

- [A backup could be damaged in transit, or give up too soon](bugs/backups-damaged-or-given-up.md)
- [A backup failed on a slow link](bugs/backup-on-a-slow-link.md)
- [A backup skipped a group that served, since its parent's standby was behind](bugs/backup-skipped-a-serving-child.md)
- [A backup succeeded, and lacked a whole site](bugs/backup-lacked-a-site.md)
- [A backup went by where a group serves, and passed without a site's groups](bugs/backup-went-by-where-a-group-serves.md)
- [A directory that was recovered at level 1 took forgotten nodes for removed](bugs/recovered-at-the-first-level.md)
- [A forgotten split's child ran as another group](bugs/forgotten-child-under-a-new-number.md)
- [A group was founded again, empty](bugs/founding-that-never-reached-the-directory.md)
- [A guest's own backup could not be restored](bugs/a-guests-own-backup-could-not-be-restored.md)
- [A keeper on a wrong data path passed for empty](bugs/a-keeper-on-a-wrong-path-passed-for-empty.md)
- [A keeper said that it was filled, and lacked the latest work](bugs/heir-was-filled-too-soon.md)
- [A keeper set the same group aside without end](bugs/keeper-set-a-copy-aside-without-end.md)
- [A keeper that left during a switch deleted the only copies](bugs/keeper-leaving-in-a-switch.md)
- [A keeper whose clock had stood still hid its lag](bugs/a-keepers-old-clock-hid-its-lag.md)
- [A keeper's start deleted the last copy of a forgotten site](bugs/restart-deleted-a-forgotten-copy.md)
- [A move or a new site after a recovery kept a forgotten site out for good](bugs/forgotten-site-kept-out.md)
- [A new era was not above all earlier tokens](bugs/era-was-not-above-earlier-tokens.md)
- [A node that a restore had left out kept an earlier release's cluster waiting](bugs/left-out-node-vetoed-a-restore.md)
- [A node that a restore left out took groups' only copies](bugs/moves-to-a-node-left-out-of-a-restore.md)
- [A node with a read-only directory started moved groups empty](bugs/empty-start-from-a-map-without-moves.md)
- [A partly lost site got circular advice](bugs/a-partly-lost-site-got-circular-advice.md)
- [A promoted site that lost its host too could not be restored](bugs/a-site-that-lost-both-places-could-not-be-restored.md)
- [A promotion left out a group that was changing sides](bugs/a-promotion-left-out-a-group-that-was-changing-sides.md)
- [A promotion lost more than its plan showed, and kept the plan's time](bugs/a-promotion-lost-more-than-its-plan-showed.md)
- [A promotion removed the nodes that had the gap](bugs/promotion-removed-the-nodes-with-the-gap.md)
- [A promotion took a copy for lost that had passed to its heir](bugs/promotion-missed-an-heir.md)
- [A rebooted keeper passed for older than its heir](bugs/a-rebooted-keeper-passed-for-older-than-its-heir.md)
- [A recovered directory could lose revocations, and use a version twice](bugs/recovering-the-directory.md)
- [A recovered directory never learned what it had forgotten](bugs/directory-learns-back.md)
- [A recovered group could serve before the directory had the operator's maps](bugs/group-recovered-ahead-of-the-files.md)
- [A recovery applied aborted operations, changed answers and hid events](bugs/recovery-applied-aborted-operations.md)
- [A recovery at the old side outranked a forgotten promotion](bugs/a-recovery-at-the-old-side-outranked-a-promotion.md)
- [A recovery began an era in which others had served](bugs/era-begun-twice.md)
- [A recovery emptied a group that had moved away](bugs/recovery-by-a-map-from-mid-move.md)
- [A recovery in the middle of an upgrade made an absent site set its data aside](bugs/forced-rise-set-a-sites-data-aside.md)
- [A recovery of the directory brought a removed node back](bugs/removed-node-came-back.md)
- [A recovery passed over a promotion's old data](bugs/recover-passed-over-a-promotions-old-data.md)
- [A recovery passed over the surviving copy](bugs/recovery-passed-over-the-survivor.md)
- [A recovery preferred a restored backup to a group's live history](bugs/restore-over-a-group-that-has-served.md)
- [A recovery started groups empty without saying so](bugs/recovery-started-groups-empty.md)
- [A recovery waited for ever on a low disk](bugs/recovery-waited-for-ever-on-a-low-disk.md)
- [A recovery's plan left out the nodes that a group was moving to](bugs/recovery-left-out-a-moves-targets.md)
- [A refusal named ways that needed the lost directory](bugs/a-refusal-named-ways-that-needed-the-lost-directory.md)
- [A repeated `recover` gave up a moved zone whose last copy was being made](bugs/recover-missed-a-copy-under-way.md)
- [A repeated undoing gave up confirmed work, on either side](bugs/a-repeated-undoing-gave-up-work.md)
- [A reply that was taken in a promotion's gap is made again](bugs/a-reply-taken-in-the-gap-is-made-again.md)
- [A restore hid a Worker's predecessor](bugs/restore-hid-a-predecessor.md)
- [A restore reordered held tasks, and dropped a running release](bugs/restore-and-held-tasks.md)
- [A restore with the printed options deleted events](bugs/restore-deleted-events.md)
- [A restored cluster gave tasks out before `resume`](bugs/restored-update-made-an-open-queue.md)
- [A restored group ended leases in its first 30 seconds](bugs/restore-gave-leases-no-grace.md)
- [A restored group fell to level 1, and a recovered one rose too soon](bugs/level-after-a-restore-or-recovery.md)
- [A restored secure cluster refused every request, while `status` said that all groups serve](bugs/restored-cluster-without-a-map.md)
- [A site was replaced although a forgotten standby had gone on with it](bugs/a-replaced-site-lost-its-forgotten-promotion.md)
- [A site's restore left a zone to a parent that had gone elsewhere](bugs/site-restore-left-a-child-to-an-absent-parent.md)
- [A switch deleted a group before a keeper had it](bugs/switch-deleted-a-group-too-soon.md)
- [A zone that had moved between two forgotten sites had no owner](bugs/zone-between-forgotten-sites.md)
- [After a promotion in a switch, the old nodes deleted the groups that had moved](bugs/promotion-in-a-switch-deleted-copies.md)
- [After a restore with a gap, a zone had no group, for good](bugs/kept-zone-had-no-group-after-a-restore.md)
- [After a restore, `replace` founded a waiting group empty](bugs/added-node-founded-a-restored-group-empty.md)
- [After a restore, a Worker completed an earlier task of the same id](bugs/restore-completed-a-namesake.md)
- [After a second restore, a moved zone's live tasks were offered for import](bugs/live-tasks-were-offered-for-import.md)
- [An empty replica kept a split's backup out, and the tasks were purged](bugs/empty-replica-kept-a-splits-backup-out.md)
- [An old backup could not be restored where the host sets a collector](bugs/old-backup-and-the-hosts-collector.md)
- [An undoing of a promotion applied an aborted operation](bugs/undoing-applied-an-aborted-operation.md)
- [An undoing without `--force` gave up a change that was confirmed just before it](bugs/an-undoing-gave-up-a-late-change.md)
- [Every change hung after a promoted site got new machines](bugs/wait-hung-after-a-promoted-site-was-replaced.md)
- [Fewer keepers deleted a lost site's last copies](bugs/fewer-keepers-deleted-the-last-copy.md)
- [First nodes that were installed anew founded a second cluster](bugs/first-nodes-installed-anew.md)
- [First nodes whose files were replaced without a reboot founded a second cluster](bugs/reinstall-without-a-reboot-founded-again.md)
- [Following `gap` repeated work, dropped changes and doubled a reply](bugs/following-gap-repeated-or-dropped-work.md)
- [Groups that were restored late waited without saying what helps](bugs/late-restore-lost-the-directory.md)
- [Hosts that restored with different releases got different replicas](bugs/restore-by-two-releases.md)
- [Importing a second owner's tasks changed their locks](bugs/set-aside-names-were-cleaned.md)
- [No backup could be made while a site is away](bugs/backup-while-a-site-is-away.md)
- [Old disks formed a view that looked ready and refused every request](bugs/old-disks-formed-a-view-that-refused-all.md)
- [Putting back an outranked copy needed the consent to lose every task](bugs/putting-back-asked-to-lose-everything.md)
- [Restoring a lost host took its guest back to the backup](bugs/restoring-a-host-took-its-guest-back.md)
- [Set-aside files lacked a queue's pause and a task's delay, and offered replies](bugs/set-aside-files-lacked-a-pause.md)
- [The directory could have two histories in one era](bugs/directory-shared-an-era.md)
- [The drill repeated a task that was sent again in the middle of it, and a reply](bugs/drill-repeated-a-resent-id-and-a-reply.md)
- [The steps for a lost site changed payloads, and cancelled orders](bugs/the-drill-changed-payloads-and-cancelled-orders.md)
- [The survivor of a recovery answered no read](bugs/a-read-outlived-its-era.md)
- [Tokens after a restore](bugs/tokens-after-a-restore.md)
- [Two nodes that were replaced at their own addresses left groups beyond recovery](bugs/replaced-in-place-beyond-recovery.md)
- [Two recoveries from one map give out the same numbers](bugs/second-recovery-from-one-map.md)
- [Two restores of a backup that was dated ahead shared their tokens](bugs/backup-dated-ahead.md)
- [Undoing a false alarm dropped what the host had confirmed](bugs/an-undoing-dropped-the-hosts-enqueues.md)
- [With the host lost too, an undoing applied an aborted operation](bugs/an-undoing-from-one-disk-with-the-host-lost.md)
- [`backup` failed behind a balancer that spreads connections](bugs/backup-through-a-balancer.md)
- [`cluster.map` was stale or unused, and a recovery emptied intact groups](bugs/added-nodes-without-a-map.md)
- [`gap --export` left an earlier export's file, and wrote files that all could read](bugs/gap-export-was-readable-and-left-old-files.md)
- [`gap` could not export tasks whose events had expired](bugs/gap-could-not-export-tasks-without-events.md)
- [`gap` exited with 0 and omitted a group that a split had made](bugs/gap-omitted-a-group-that-a-split-had-made.md)
- [`gap` overlooked locks' capacities and replies that were taken](bugs/gap-overlooked-capacities-and-taken-replies.md)
- [`import` refused a second owner's blocked tasks](bugs/set-aside-steps-out-of-order.md)
- [`recover --start-empty` gave a group up whose parent could not be asked](bugs/a-child-began-empty-before-its-parent-was-asked.md)
- [`recover --yes` needed no consent just after an interrupted recovery of the directory](bugs/consent-skipped-before-the-first-map.md)
- [`recover` did not find a last copy that was only set aside](bugs/recover-missed-a-copy-that-was-set-aside.md)
- [`recover` said to cancel finished steps](bugs/recover-said-to-cancel-finished-steps.md)
- [`resume` undid a supervisor's pause](bugs/resume-undid-a-pause.md)
- [`status` did not name the tasks that a replaced site had set aside](bugs/status-missed-a-replaced-site.md)

### Commands

- [A Python Worker reported a result as it was later](bugs/result-changed-before-its-report.md)
- [A Python Worker with 1,000 handlers let short leases lapse](bugs/thousand-python-handlers.md)
- [A command called a refused operation unknown](bugs/command-calls-a-full-disk-unknown.md)
- [A command said "nothing changed" after it had made its change](bugs/denied-after-the-change.md)
- [A disk from before a snapshot kept its vote](bugs/snapshot-that-no-witness-saw.md)
- [A forbidden claim made a worker drop its completions](bugs/forbidden-claim-dropped-completions.md)
- [A holder that asked by `resolve` lost its task](bugs/refused-resolve-held-nothing.md)
- [A host name with an underscore ended in a stack trace](bugs/underscore-in-a-host.md)
- [A listing's cursor showed other workers' claim tokens](bugs/cursor-showed-claim-tokens.md)
- [A lossy uplink moved its site's own sequencers](bugs/lossy-uplink-moved-sequencers.md)
- [A paged listing missed or repeated a wave whose priority changed](bugs/listing-beside-updates.md)
- [A refused holder lost its task if its retry went to a node that froze](bugs/retry-at-a-node-that-froze.md)
- [A second owner's tasks vanished when a forgotten site came back](bugs/tasks-of-a-second-owner.md)
- [A sequencer that lagged in applying stopped all timers](bugs/lagging-sequencer-kept-its-role.md)
- [A site stopped watching a node that had restarted](bugs/restarted-node-unwatched-by-a-site.md)
- [A slow node told balancers that all was well](bugs/slow-node-kept-its-clients.md)
- [A storm of dials when all nodes returned](bugs/storm-when-all-nodes-return.md)
- [A word about one site's old nodes covered all sites](bugs/word-about-old-nodes-covered-other-sites.md)
- [An asyncio `stop` did not wait in a task that a handler had started](bugs/stop-from-a-spawned-task.md)
- [An edited `nodes` in `client.toml` was overwritten](bugs/edited-client-file-overwritten.md)
- [An exception that could not be described kept its task for ever](bugs/exception-that-could-not-be-described.md)
- [An export without rows was refused](bugs/empty-export-refused.md)
- [An idle Python client lost its cluster](bugs/idle-python-client-lost-its-cluster.md)
- [An import did not name a row far behind a dead task](bugs/row-far-behind-a-dead-task.md)
- [Beside 0.3.0's damaged locks, an upgraded node gave a pallet to a second robot](bugs/mended-replica-beside-damaged-ones.md)
- [Calls that waited for a job flooded the log, and ticks starved](bugs/calls-that-wait-for-a-job.md)
- [Commands hung when a host died in the middle of an answer](bugs/commands-hung-in-mid-answer.md)
- [Commands left parts of files on a full disk](bugs/half-written-files-of-commands.md)
- [Commands that exited with 0 and did nothing, or the opposite](bugs/commands-that-did-nothing.md)
- [Contradictions in the manual of 0.3.0](bugs/contradictions-in-the-manual.md)
- [Five checks had been made weaker](bugs/checks-made-strict-again-in-0.4.md)
- [Metrics showed a node's first 2,000 queues](bugs/metrics-showed-the-first-queues.md)
- [More gaps and false expiries in the feed of many zones](bugs/feed-after-moves-and-sites.md)
- [New nodes and backups took `keep_events` from one node](bugs/settings-from-one-node.md)
- [No session opened while most disks were slow](bugs/no-session-on-slow-disks.md)
- [Nodes whose addresses were edited started without a word, and never met](bugs/renumbered-in-node-toml.md)
- [Power cuts stretched a retry window](bugs/power-cuts-stretched-the-window.md)
- [Python's `follow` failed at the seventh new token in one wait](bugs/seventh-rotation.md)
- [Setting the clock forward ended Java's `job.sleep`](bugs/clock-step-ended-a-sleep.md)
- [Settings files were written with the locale's digits](bugs/digits-in-settings-files.md)
- [Sixteen stuck reads held up an asyncio client's other zones](bugs/stuck-reads-held-up-other-zones.md)
- [Small pages of the feed never reached moved zones](bugs/small-pages-missed-moved-zones.md)
- [The bench's reader of events hung within a page](bugs/reader-hung-within-a-page.md)
- [The host's locale](bugs/host-locale.md)
- [The only replica that could lead waited 11 s](bugs/lagging-hub-waited.md)
- [The operator's commands failed when they were needed](bugs/commands-when-machines-are-off.md)
- [The simulator tested the level that no new cluster has](bugs/simulator-tested-the-old-level.md)
- [The version number](bugs/version-number.md)
- [Threads that shared a feed got each event twice](bugs/threads-shared-a-feed.md)
- [Three small faults of commands](bugs/small-faults-of-commands.md)
- [`--paused null` resumed a queue](bugs/null-meant-false.md)
- [`can-stop` said yes beside a full disk, or a broken link](bugs/can-stop-beside-a-full-disk-or-a-broken-link.md)
- [`can-stop` said yes beside a slow disk, or one that had frozen while idle](bugs/can-stop-beside-a-slow-or-idle-disk.md)
- [`can-stop` said yes to a restart that made a group wait](bugs/can-stop-beside-damaged-locks.md)
- [`can-stop` said yes while another node's disk had stalled](bugs/can-stop-beside-a-stalled-disk.md)
- [`cluster add` blamed the directory for an earlier release](bugs/cluster-add-against-an-earlier-release.md)
- [`cluster drain` failed after it had made its change](bugs/change-failed-after-it-was-made.md)
- [`init` made a cluster that could not serve](bugs/too-many-groups-for-a-node.md)
- [`status` on a busy host called a healthy cluster down](bugs/status-blamed-the-cluster.md)
- [`status` promised a spare failure beside a broken link](bugs/status-beside-a-broken-link.md)

### Exactly once

- [A differing repeat passed for the same task if their digests were equal](bugs/repeat-with-the-same-digest.md)
- [A pack went before a pick that a resend had reopened](bugs/pack-before-a-reopened-pick.md)

### Feeds and searches

- [A cursor skipped events of a site that was added again](bugs/a-cursor-skipped-a-site-that-was-added-again.md)
- [A fast clock could still hide expired events from a new reader](bugs/fast-clock-hid-expired-events.md)
- [A feed by prefix skipped a moved zone's last events before the move](bugs/feed-skipped-events-before-a-lost-split.md)
- [A follower stayed at a cut-off node](bugs/follower-stayed-at-a-cut-off-node.md)
- [A reader of hundreds of groups was sent past unread events](bugs/many-groups-over-two-restores.md)
- [A reader that began after a move missed events that only the new group had](bugs/a-new-reader-missed-what-only-the-child-had.md)
- [A reader that was away over two restores was told a wrong place](bugs/reader-away-over-two-restores.md)
- [A search by lock missed blocked tasks](bugs/search-missed-blocked-tasks.md)
- [A search trusted its node's map](bugs/old-maps-hid-zones.md)
- [A waiting read from `now` skipped events](bugs/now-was-read-twice.md)
- [An adoption undid a second owner's events, and their reader was not told](bugs/an-adoption-undid-events-untold.md)
- [Python's endless feed ended](bugs/python-feed-ended.md)
- [Searches showed the tasks of a zone that had been given back to a site](bugs/given-back-zone-in-searches.md)
- [The feed of many zones had silent gaps](bugs/feed-places.md)
- [Two more readers got 410 though they had missed nothing](bugs/two-more-false-expiries.md)
- [`viewq events` ended without its cursor](bugs/events-ended-without-a-cursor.md)

### Full disks

- [A cold start never ended beside a slow disk](bugs/cold-start-beside-a-slow-disk.md)
- [A disk that was too small slowed the others' enqueues](bugs/small-disk-slowed-the-others.md)
- [A disk without inodes, and a stop that never ended](bugs/out-of-inodes.md)
- [A drain stops if another program takes the reserve](bugs/reserve-taken.md)
- [A drain used up the reserve](bugs/a-drain-used-up-the-reserve.md)
- [A file system without limits counted as full](bugs/file-systems-without-limits.md)
- [A full disk hid that an operation was decided](bugs/full-disk-hid-decisions.md)
- [A group that fitted only in a small node's reserve stayed a replica short](bugs/replica-that-fits-only-in-the-reserve.md)
- [A group without a majority pinned its node's log](bugs/waiting-group-pinned-the-log.md)
- [A keeper dropped a zone that had moved twice](bugs/keeper-dropped-a-zone-that-moved-twice.md)
- [A keeper that missed a split's maps dropped the zone](bugs/keeper-without-maps-dropped-a-zone.md)
- [A node did not start on a full disk](bugs/start-on-a-full-disk.md)
- [A node whose disk was too small gave up too little, too late](bugs/small-disk-gave-up-too-little.md)
- [A node whose disk was too small hung for good](bugs/small-disk-deadlock.md)
- [A node with a low disk could not be replaced under load](bugs/low-disk-could-not-be-replaced.md)
- [A recovery under load waited for room for a copy of each busy group](bugs/recovery-waited-for-room.md)
- [A replica that waits for a fork's room keeps another from returning](bugs/replica-that-takes-no-entries-holds-a-view.md)
- [A restart in the middle of a split stopped the whole group](bugs/split-waited-for-room-for-ever.md)
- [After an upgrade on tiny full disks, the cluster does not serve](bugs/upgrade-on-a-tiny-full-disk.md)
- [Bulk updates on full disks stopped the cluster](bugs/updates-used-up-the-reserve.md)
- [Cancels kept claims off a full disk](bugs/cancels-starved-claims.md)
- [Cancels used up a full disk's reserve](bugs/cancels-outran-the-merges.md)
- [Copies for standbys and promotions filled disks](bugs/copies-filled-the-disk.md)
- [Expired results stayed on a quiet disk](bugs/results-left-on-disk.md)
- [Lapsed leases used up a small disk's reserve](bugs/requeues-outran-the-merges.md)
- [Large claims used up a small disk's reserve](bugs/claims-outran-the-merges.md)
- [The lease of a holder that a low disk refuses grows](bugs/refused-holders-lease-grows.md)

### Halts and the task board

- [A bulk release damaged a lock, and a later claim halted every replica](bugs/released-task-left-its-lock-in-a-run.md)
- [A count from before a tag was forgotten covered new tasks](bugs/arrivals-began-again.md)
- [A kept place never lapsed for a seldom claim, or beside a busy place](bugs/kept-place-never-lapsed.md)
- [A purge reset a queue's settings only in the cache](bugs/purge-reset-only-in-the-cache.md)
- [A queue's oldest wait left out outages and restores](bugs/oldest-wait-left-out-outages.md)
- [A release behind a recall took a lease that ended later](bugs/release-behind-a-recall.md)
- [A replica forgot in a restart that it needed repair](bugs/repair-forgotten-in-a-restart.md)
- [A replica that stopped during a bulk load pinned its node's log](bugs/stopped-replica-pinned-the-log.md)
- [A throw while the directory worked out a change would have halted its nodes](bugs/throw-in-a-change-of-the-map.md)
- [A waiting claim slept behind one recalled task](bugs/waiting-claim-behind-a-recalled-task.md)
- [After a snapshot from 0.3.0, the check of its locks stalled other groups](bugs/lock-check-stalled-other-groups.md)
- [An enqueue that awaited a coming made-up id halted every replica](bugs/awaited-id-was-made-up-for-another.md)
- [An outcome reached too few dependants in its step](bugs/outcomes-reached-too-few-dependants.md)
- [An upgraded replica confirmed what two wrong ones on 0.3.0 took back](bugs/mended-minority-beside-wrong-zones.md)
- [Claims waited for a recall that was not in their way](bugs/claims-waited-for-a-recall-behind-them.md)
- [Counting a wide wave held up its group](bugs/counting-a-wide-wave.md)
- [Every rolling upgrade was taken for one over damaged locks](bugs/sound-store-taken-for-damaged.md)
- [In a quarantine, a wave counted its held tasks as overdue](bugs/wave-overdue-in-a-quarantine.md)
- [Kept locks stopped claims for good, deadlocked robots and idled pallets](bugs/kept-locks-stop-claims.md)
- [One group's throw halted all of a node's groups](bugs/one-groups-throw-halted-all.md)
- [One wide enqueue stopped its node's groups](bugs/wide-enqueue-stops-groups.md)
- [Remembered steps stopped all forgetting](bugs/remembered-steps-stop-forgetting.md)
- [Replicas disagreed on the zones that stay out of a new site](bugs/scans-missed-pending-writes.md)
- [The last node on 0.3.0 gave a pallet to a second robot](bugs/older-minority-answered-from-damaged-locks.md)
- [`next` kept a lock that a more urgent task needed](bugs/next-read-an-unfilled-ranking.md)
- [`undrain` never ended after a replica had stopped](bugs/undrain-waited-for-a-stopped-replica.md)

### Import

- [A drawn cell's second line in the first column became a task](bugs/import-drawn-first-column.md)
- [A file that is edited between an interruption and its rerun](bugs/import-edited-meanwhile.md)
- [A file that was first imported at level 1 doubled its edited rows](bugs/label-from-level-1.md)
- [A first row was taken for the header](bugs/first-row-taken-for-a-header.md)
- [A labelled import doubled its rows after a change of columns](bugs/label-with-other-columns.md)
- [A row that came alone into a mistyped queue was doubled](bugs/label-in-a-queue-left-out.md)
- [A row whose mistyped queue came in a later run was doubled](bugs/label-missed-a-later-queue.md)
- [A slip in the heading `after` or `tag` went into the payload](bugs/misspelt-after-and-tag.md)
- [A step goes ahead if other work has the id of the row that it waits for](bugs/step-bound-to-a-conflicting-row.md)
- [A stray quote under quoted headings swallowed rows](bugs/import-stray-quote-under-quoted-headings.md)
- [An import added the steps that wait for a row which it left out](bugs/import-adds-steps-behind-other-work.md)
- [An import of steps ended in a stack trace](bugs/import-of-steps-crashed.md)
- [An import over a slow uplink never got a task in](bugs/import-on-a-slow-uplink.md)
- [An import put a second predecessor into the payload](bugs/import-dropped-a-mapped-afters-twin.md)
- [An import skipped a batch, and could not be finished](bugs/import-skipped-a-batch.md)
- [An import succeeded with rows that would never be done](bugs/import-reported-doomed-rows.md)
- [An import that is suspended, edited and run again](bugs/import-suspended.md)
- [First tasks and totals that had a second reading](bugs/import-two-readings.md)
- [Following import's advice added rows twice](bugs/import-advice-doubled-rows.md)
- [More plain tables refused, and a total under one row](bugs/import-plain-tables-refused.md)
- [One unchanged line let a labelled import double the others](bugs/label-with-an-optional-field.md)
- [Plain rows refused as totals, and totals that passed](bugs/import-totals-by-their-sums.md)
- [Rows that an import dropped](bugs/import-lost-rows.md)
- [Rules, footers and ditto marks were imported](bugs/import-false-tasks.md)
- [Some edits still doubled a labelled import](bugs/label-counts-its-tasks.md)
- [Tables that an import misread](bugs/import-misreadings.md)
- [Two imports of /dev/stdin refused each other](bugs/import-from-dev-stdin.md)
- [`import` exited with 0 for rows that wait for a dead added step](bugs/import-overlooked-an-added-step.md)
- [`import` still lost a second lock, in three more ways](bugs/import-missed-a-list-in-a-json-line.md)
- [`import` took no lock, or a wrong one](bugs/import-missed-a-second-lock.md)

### Leases, sessions and time

- [A call that waited for a job missed its deadline](bugs/parked-call-missed-its-deadline.md)
- [A claim that a leaving replica passed on was answered late](bugs/passed-on-claim-got-more-time.md)
- [A dead sequencer's late messages hid an outage](bugs/late-word-hides-an-outage.md)
- [A deferral changed the order of a session's writes](bugs/deferral-reorders-a-session.md)
- [A deferred holder loses its lease](bugs/deferred-holder-loses-its-lease.md)
- [A flush lost seven seconds, and a copy outlived its 504](bugs/late-word-hid-an-outage-from-copies.md)
- [A holder lost its task at a node that had long been cut off](bugs/long-silent-node-ceased-to-count.md)
- [A holder lost its task at another site's node that had long been cut off](bugs/holder-at-another-sites-cut-off-node.md)
- [A holder that a full disk refused lost its task](bugs/refused-holder-loses-its-lease.md)
- [A lease ended in an outage, without its grace](bugs/lease-ends-in-an-outage.md)
- [A line end behind a waiting claim held up all requeues](bugs/line-end-held-requeues.md)
- [A lost history's grace held a recovered group's leases](bugs/a-grace-outlived-its-era.md)
- [A million delays seemed to end late](bugs/delays-that-seemed-late.md)
- [A move made other zones' requeues 15 s late](bugs/former-neighbour-taken-for-silent.md)
- [A node that woke to a long backlog applied requests that had been given up](bugs/backlog-after-a-pause.md)
- [A read behind a waiting claim held up all requeues](bugs/pipelined-read-held-requeues.md)
- [A recovery or promotion prolonged the retry window by the whole outage](bugs/new-era-prolonged-the-retry-window.md)
- [A refused holder stopped other zones' requeues](bugs/refused-holder-stopped-other-zones.md)
- [A replayed extension told a replaced robot that it could move](bugs/replaced-robot-extended.md)
- [A restart set a quiet group's time back](bugs/quiet-time.md)
- [A sequencer that woke from a pause stopped its groups' leases for 30 s](bugs/waking-sequencer-held-leases.md)
- [A site did not watch its holder's node](bugs/holder-unwatched-by-its-site.md)
- [A slow client among strangers stopped all requeues, or was kept out](bugs/slow-client-among-strangers.md)
- [A stale release after a revival](bugs/stale-release-after-a-revival.md)
- [A successor waited too little just after a restart of all replicas](bugs/restart-understated-a-lease.md)
- [A switch to requeue can take a waiting holder's task](bugs/lease-at-a-switch-to-requeue.md)
- [A waiting holder's overdue task got a lease that could end](bugs/overdue-task-given-a-lease.md)
- [A write took effect just after its 504](bugs/write-applied-after-its-504.md)
- [An empty /proc/uptime halted the node](bugs/masked-uptime-halted-a-node.md)
- [An opening that follows another at once is refused if it is held up](bugs/opening-just-after-another.md)
- [An opening that waits out a short pause can end a newer session](bugs/opening-in-a-short-pause.md)
- [An opening that was given up within 100 ms ended the next session](bugs/opening-given-up-within-100-ms.md)
- [An opening that was held up between two nodes ended a newer session](bugs/opening-held-on-a-relay-link.md)
- [Connections that sent nothing stopped all requeues](bugs/silent-strangers-held-requeues.md)
- [Events were dated before their requests were sent](bugs/events-dated-before-their-requests.md)
- [Finished ids outlast downtime](bugs/finished-ids-outlast-downtime.md)
- [Idle groups wrote each second](bugs/idle-groups-wrote-each-second.md)
- [One completion that a low disk refused stopped its group's requeues](bugs/refused-complete-held-requeues.md)
- [Overdue when a queue begins to requeue](bugs/overdue-when-a-queue-begins-to-requeue.md)
- [Resolve failed after a restart, and old results hid lost tasks](bugs/resolve-after-reopening.md)
- [Strangers that began handshakes stopped all requeues](bugs/speaking-strangers-held-requeues.md)
- [The dashboard took back a task that it had not shown](bugs/take-back-released-an-unseen-task.md)
- [Waiting for merges cost robots their tasks](bugs/leases-waited-for-merges.md)
- [Wall clocks that jump while every replica is down](bugs/clocks-that-jump-in-an-outage.md)
- [Wall clocks that jumped while nodes waited erased results](bugs/clocks-jumped-while-nodes-waited.md)
- [With `requeue_grace_ms`, a resume requeued held tasks at once](bugs/resume-requeued-a-held-task-at-once.md)
- [Wrong wall clocks outvoted replicas that had kept running](bugs/wall-clocks-outvoted-survivors.md)

### Moves

- [A drained node that was cut off stayed behind its load balancer](bugs/drained-node-cut-off-said-serving.md)
- [A group of one answered `no_quorum` as it changed hands](bugs/no-quorum-as-a-group-of-one-changes-hands.md)
- [A group of one that had just moved was out of reach while the directory was down](bugs/moved-group-of-one-without-the-directory.md)
- [A healthy cluster answered `no_quorum` during a move](bugs/no-quorum-during-a-move.md)
- [A new site gave an idle zone's tokens out again](bugs/new-site-repeated-tokens.md)
- [A node deleted its fork of a split's child](bugs/fork-deleted-by-a-reserved-placement.md)
- [A node that missed a split started the child without a vote](bugs/child-started-without-its-vote.md)
- [A node with a read-only directory followed no move after the upgrade](bugs/read-only-node-directory.md)
- [A split kept twice the room for finishing its tasks](bugs/split-counted-finishing-room-twice.md)
- [A split that could no longer finish waited for ever](bugs/split-that-waited-for-ever.md)
- [A split waited for a dead replica](bugs/split-waited-for-a-dead-replica.md)
- [A split waited for a replica that had stopped](bugs/split-waited-for-a-stopped-replica.md)
- [A split's copy that did not fit stopped other groups](bugs/copies-that-did-not-fit.md)
- [An interrupted `cluster split --again` split once more when it was repeated](bugs/repeated-split-again.md)
- [An undrain soon after a drain had a healthy cluster answer `no_quorum`](bugs/undrain-refused-group-of-one.md)
- [Draining a node that could not save the map made another refuse its zones](bugs/drain-of-a-node-that-cannot-save-the-map.md)
- [Groups of one refuse a few requests when cluster changes come in quick succession](bugs/refusals-between-quick-changes.md)
- [Groups of three that waited for ever](bugs/groups-of-three-that-waited.md)
- [Groups without a majority kept other groups from being rebuilt](bugs/stopped-groups-blocked-other-moves.md)
- [Moves of groups that served were called off again and again](bugs/turns-that-go-round.md)
- [Replacing every node never ended, and the log advised deleting the only copy](bugs/replacing-every-node.md)
- [`replace` could not mend a new site whose node had died](bugs/new-site-with-a-dead-node.md)

### Old, damaged and misplaced disks

- [A copy of a node was admitted beside the original](bugs/cloned-nodes.md)
- [A displaced disk completed a flush, and acknowledged claims vanished](bugs/displaced-disk-counted.md)
- [A drained node on a wrong data path took groups' only copies](bugs/drained-node-on-a-wrong-path.md)
- [A log that was cut short passed for intact](bugs/log-cut-short.md)
- [A machine that was restored with its memory voted with old state](bugs/machine-restored-with-its-memory.md)
- [A node on a wrong data path took the only copies of moving groups](bugs/moves-to-a-wrong-path.md)
- [A node's former disk can pass for intact](bugs/former-disk-can-pass-for-intact.md)
- [A power cut that tore RocksDB's manifest](bugs/torn-manifest.md)
- [A sector that always fails to read](bugs/sector-that-always-fails.md)
- [A snapshot hides a failed write-back](bugs/snapshot-hides-a-failed-write-back.md)
- [A stale witness made nodes set their newest data aside](bugs/stale-witness.md)
- [A wrong data path after an upgrade founded an empty cluster](bugs/wrong-path-after-an-upgrade.md)
- [A wrong data path could displace groups that it had never heard of](bugs/admitted-by-too-few-groups.md)
- [Damage that RocksDB's own check does not find](bugs/damage-that-rocksdb-does-not-check.md)
- [Images undid confirmed work though the third node was up](bugs/images-that-the-third-node-did-not-expose.md)
- [Old data directories that still passed for current](bugs/old-disks-that-still-passed.md)
- [RocksDB's own faults were taken for damage](bugs/fault-taken-for-damage.md)
- [Seeds in which a group waits after many wrong data paths](bugs/seeds-on-many-wrong-paths.md)
- [Start-up misjudged a sound log, and spoiled a store that it set aside](bugs/sound-data-judged-badly.md)
- [Two images undid confirmed work, though the third node knew better](bugs/two-images-undid-confirmed-work.md)

### Overload and memory

- [A burst of batches held up every other client of the node](bugs/burst-of-batches.md)
- [A burst of enqueues jammed a group on thin links for good](bugs/burst-jammed-thin-links.md)
- [A flood of batches starved the other clients of its zone](bugs/flood-starved-its-own-zone.md)
- [A flood of waiting claims left a large table in each group](bugs/floods-left-their-tables-behind.md)
- [A repeated id hurries merges](bugs/repeated-id-hurries-merges.md)
- [All enqueues without a session shared one lane](bugs/sessionless-calls-shared-a-lane.md)
- [Claims that waited at one node filled the heaps of the others](bugs/waiting-claims-filled-other-heaps.md)
- [Devices of the HTTP recipe kept a storm of handshakes going](bugs/recipe-kept-a-storm-of-handshakes-going.md)
- [Entries that fill the heap](bugs/entries-that-fill-the-heap.md)
- [Memory that no share counted](bugs/uncounted-memory.md)
- [One zone or stopped group used up what all share](bugs/budgets-that-zones-share.md)
- [Readers of many groups were charged to nobody](bugs/readers-of-many-groups-were-free.md)
- [Requests without a deadline behind a blocked apply thread](bugs/blocked-apply-thread.md)
- [Searches kept other zones' reads waiting](bugs/searches-kept-the-turn.md)
- [The budget depends on a hint](bugs/budget-depends-on-a-hint.md)
- [The limit on bytes in flight starved devices behind slow disks](bugs/flight-limit-starved-slow-disks.md)
- [The retries of one large enqueue stopped its group](bugs/large-retry-without-end.md)

### Slow nodes and links

- [A busy node with many peers on a slow network kept losing its groups](bugs/many-peers-on-a-slow-network.md)
- [A follower never caught up while a job ran](bugs/follower-never-caught-up-during-a-job.md)
- [A group with slow disks served nothing](bugs/slow-majority-served-nothing.md)
- [A late copy of a log's beginning stopped a follower](bugs/late-beginning-of-the-log.md)
- [A load that is faster than the links holds up other requests](bugs/load-faster-than-the-links.md)
- [A node that is short of CPU is taken for silent](bugs/starved-node-looks-frozen.md)
- [A node whose round trip was over 500 ms never rejoined](bugs/far-node-never-rejoined.md)
- [A replica that installed a snapshot gave its writes up too soon](bugs/snapshot-answered-too-soon.md)
- [A reset on a new peer connection halted the node](bugs/resets-and-passing-errors.md)
- [A sequencer behind a bad link was never replaced](bugs/sequencer-behind-a-bad-link.md)
- [A sequencer that could receive little kept its role](bugs/sequencer-with-a-slow-intake.md)
- [After an outage of network and disks, every replica waited 10 s for the others](bugs/all-waited-for-each-other.md)
- [An import on a network of 100 Mbit/s made groups fail over](bugs/busy-link-taken-for-bad.md)
- [Each connection that was reset early logged a stack trace](bugs/warning-for-each-reset.md)
- [Healthy sequencers stood back in turn on long links, and the group stopped](bugs/long-links-taken-for-slow.md)
- [One slow replica stopped the others](bugs/slow-replica-stopped-the-others.md)
- [Saturated nodes are taken for silent, and refuse late](bugs/saturated-nodes.md)
- [Snapshots that the log's trimming spoiled](bugs/spoiled-snapshots.md)

### Testing

- [A test of the gap relied on a time that errs early](bugs/gap-test-relied-on-an-early-time.md)

### The API

- [A balancer's check that turned a partial outage into a total one](bugs/balancer-check.md)
- [A made-up id cannot be named](bugs/made-up-id-cannot-be-named.md)
- [A name that differed by a dash and a space was not found](bugs/name-with-a-dash-and-a-space.md)
- [A running recall was said not to have happened](bugs/running-operation-called-undecided.md)
- [A search believed a node that was cut off](bugs/search-beside-a-cut-off-node.md)
- [A search misses a held task](bugs/search-misses-a-held-task.md)
- [An enqueue without a session was refused for good, and then applied](bugs/sessionless-refusal-taken-for-final.md)
- [Edges of the HTTP port](bugs/http-edges.md)
- [Payloads compared inexactly](bugs/payloads-compared-inexactly.md)
- [The HTTP recipe handed over a task that another robot held](bugs/recipe-timed-only-the-headers.md)

### The Java client

- [A call went on after `orTimeout`](bugs/java-timed-out-future-goes-on.md)
- [A claim on a slow downlink took many times as long as its answer needs](bugs/claim-on-a-slow-downlink.md)
- [A fleet's redials slowed the failover](bugs/redials-slowed-the-failover.md)
- [A hedged copy's late answer passed for the check](bugs/java-second-late-answer.md)
- [A late `held_by` said that a busy robot held nothing](bugs/late-list-of-held-tasks.md)
- [A late answer told a robot that it held a task](bugs/java-late-answers.md)
- [A node that had been cut off gave a robot a task that another held](bugs/late-first-answer-from-a-node-that-was-cut-off.md)
- [A second run broke a session's order](bugs/java-second-run-breaks-the-order.md)
- [A token supplier's checked exception ended a Java Worker](bugs/checked-exception-of-a-token-supplier.md)
- [Abandoned calls held up a Java session for minutes](bugs/abandoned-calls-held-up-a-session.md)
- [An enqueue expired while it waited for disk space](bugs/java-enqueue-expired-while-it-waited.md)
- [An idle Java client loses a zone whose former nodes have all gone](bugs/idle-client-lost-a-moved-zone.md)
- [Another process's `resolve` broke a session's order](bugs/foreign-resolve-breaks-the-order.md)
- [Half a surrogate pair, a request with an id, and TLS at a plain node](bugs/java-small-faults.md)
- [Hedged copies clogged a slow link](bugs/java-hedges-clog-a-slow-link.md)
- [Java producers waited for ever at one low disk](bugs/java-stayed-with-a-low-disk.md)
- [One group without a majority made a Java client refuse all its zones](bugs/dead-group-filled-a-client.md)
- [The Java client called applied writes refused](bugs/late-refusal-of-a-token.md)
- [The Java client failed calls that had a good token](bugs/java-stale-refusals.md)
- [The Java client followed the map into another cluster](bugs/java-client-follows-the-map-astray.md)
- [The Java client missed its one way into the cluster](bugs/java-few-ways-in.md)
- [The Java client sent a batch for ever on a link that was too slow for it](bugs/java-batch-too-large-for-its-link.md)
- [The Java client's alarm piled up timers](bugs/java-alarm-piles-up-timers.md)
- [The Java example robot completed a task that it had not picked](bugs/java-robot-skipped-a-pick.md)
- [The Java example robot repeated a pick, and a crash](bugs/java-robot-repeats-itself.md)

### The Python client

- [A Ctrl-C could leave a Python session locked](bugs/python-ctrl-c-kept-the-turn.md)
- [A call under way made the Python client forget to prefer its zone's replicas](bugs/python-call-undid-its-zones-replicas.md)
- [A cluster id with a newline made Python retry for ever](bugs/python-cluster-id-with-a-newline.md)
- [A signal during a fork stopped all of a Python program's calls with TLS](bugs/signal-during-a-fork.md)
- [A signal handler could still hang the Python client](bugs/python-handler-and-shared-locks.md)
- [A signal handler overtook an operation whose ID was being saved](bugs/python-handler-in-before-send.md)
- [A signal handler that used a busy Python session deadlocked](bugs/python-signal-handler.md)
- [After a hiccup, a device under a new address waits for seconds](bugs/new-address-after-a-vain-dial.md)
- [An asyncio feed ended for its second consumer](bugs/shared-asyncio-feed-ended.md)
- [An asyncio feed from "now" began late, in silence](bugs/asyncio-feed-began-late.md)
- [Behind a balancer, the Python client went back to a slow node](bugs/python-went-back-to-a-slow-node.md)
- [Calls under asyncio outlasted their timeout](bugs/asyncio-calls-outlasted-their-timeout.md)
- [Large requests never ended in Python and the recipe](bugs/python-large-transfers.md)
- [On Python 3.11, `close()` in a signal handler could hang](bugs/one-lock-for-all-bodies.md)
- [One node that refused a token captured Python clients](bugs/python-stuck-to-a-refusing-node.md)
- [Python and the recipe passed on tasks that had been taken away](bugs/python-late-answers.md)
- [Python and the recipe said "not applied" behind a proxy](bugs/python-trusts-a-gateway.md)
- [Python called the release of a ready task invalid](bugs/python-release-of-a-ready-task.md)
- [Python gave a superseded session its successor's task](bugs/python-opening-listed-a-successors-task.md)
- [Python refused good authorities, and `close` left a claim alive](bugs/python-trust-and-close.md)
- [Python released a task that had changed since its read](bugs/python-released-a-changed-task.md)
- [The Python client followed the map into another cluster](bugs/python-follows-the-map-elsewhere.md)
- [The Python client hung although nodes served](bugs/python-loses-the-nodes.md)
- [The Python client never resumed a TLS session](bugs/python-resumed-no-tls-session.md)
- [The Python client stayed on a useless connection](bugs/python-sticks-to-a-connection.md)
- [The Python example robot repeated a task](bugs/python-robot-repeats-a-task.md)
- [With TLS, a child of `fork` can hang in its first call](bugs/fork-during-a-handshake.md)

### The cluster

- [A client went back to a promoted site's old side](bugs/client-went-back-to-the-old-side.md)
- [Clients never followed their site, in five ways](bugs/clients-never-followed-their-site.md)
- [Clients never learned the new nodes of their own site](bugs/clients-stayed-at-the-host.md)
- [Python goes back to a promoted site's old nodes if they run 0.5.0](bugs/python-goes-back-to-old-nodes-of-the-last-release.md)

### The dashboard and alerts

- [A device's token made the dashboard's look-ups seem to fail](bugs/dashboard-look-up-with-a-devices-token.md)
- [A double tap closed a refused release unseen](bugs/refusal-closed-unseen.md)
- [A live button slid under the finger when a list's last row left](bugs/last-row-leaves.md)
- [A recall's dialog said "up to 1 other task", and 3,001 were cancelled](bugs/recall-exceeded-its-bound.md)
- [Alerts that stayed silent](bugs/silent-alerts.md)
- [Alerts went by a site's own nodes, wherever it served](bugs/alerts-went-by-a-sites-own-nodes.md)
- [One old map silenced the alert for stuck moves](bugs/stuck-moves-beside-an-old-map.md)
- [The dashboard and the alert ignored broken links](bugs/dashboard-and-alert-beside-a-broken-link.md)
- [The dashboard denied a release that had happened](bugs/browser-repeats-a-release.md)
- [The dashboard freed the wrong pallet, or misled](bugs/dashboard-wrong-pallet.md)
- [The dashboard left out dependants, and called a growing queue falling](bugs/dashboard-misleading-words.md)
- [The dashboard recalled and redrove tasks that it had not counted](bugs/bulk-action-covered-newcomers.md)
- [The dashboard said that a task had left the list, when its group had not answered](bugs/dashboard-task-of-a-silent-group.md)
- [The dashboard said that work stops which starts](bugs/dashboard-said-that-work-stops-which-starts.md)
- [Two slow surveys seemed to hold up a node's own report](bugs/two-slow-surveys.md)

### Tokens and certificates

- [A certificate that became valid while it was tried was refused for good](bugs/certificate-valid-during-its-rehearsal.md)
- [A host that had missed the voiding of its signing key let revoked tokens through](bugs/voided-key-at-a-host-that-missed-it.md)
- [A host that was installed again took voided tokens](bugs/old-signing-key-on-a-reinstalled-host.md)
- [A large revocation was never confirmed](bugs/large-revocation-never-confirmed.md)
- [A limited token took a task that was being moved out of its queue](bugs/limited-token-and-a-moving-task.md)
- [A node behind a slow link took a revoked token](bugs/revoked-token-behind-a-slow-link.md)
- [A node that was added during a change of the authority could not join](bugs/added-node-trusted-one-authority.md)
- [A node took a revoked token while its neighbour was still getting the map](bugs/revoked-token-behind-a-stale-neighbour.md)
- [A removed node's key went on reading and writing](bugs/removed-node-kept-its-links.md)
- [A restore revived revoked tokens, if the signing key was kept](bugs/restore-revived-revoked-tokens.md)
- [A revoked admin discarded a fenced site, and could recover a group](bugs/revoked-admin-at-a-cut-off-node.md)
- [A revoked admin read on in a backup](bugs/backup-outlived-its-token.md)
- [A revoked token worked after a recovery](bugs/returning-node-kept-a-revocation.md)
- [A signing key in PKCS #1 was refused](bugs/signing-key-in-pkcs-1.md)
- [A site's token worked at a site that was added within it](bugs/site-token-at-an-inner-site.md)
- [A site's token wrote into another site's quarantine, and saw other zones' names](bugs/resume-in-another-sites-group.md)
- [A slow newcomer lost its seat before far older strangers](bugs/sheltered-connection-went-first.md)
- [A starting node waited without end for a map that no running node had](bugs/wait-for-a-map-that-nobody-has.md)
- [A worker's lock and a node's state were open to other users](bugs/files-open-to-other-users.md)
- [After 100,000 revocations no more can be made](bugs/limit-of-revocations.md)
- [An odd token, manifest or name was not answered in plain words](bugs/odd-tokens-manifests-and-names.md)
- [An outer site's supervisor let out a zone of the site within it](bugs/outer-sites-resume-let-out-an-inner-zone.md)
- [An upgraded node passed a limited token's claim to a node of 0.3.0](bugs/limited-claim-passed-to-an-old-node.md)
- [Any certificate of the firm's authority could replace the map](bugs/another-hosts-certificate-changed-the-map.md)
- [At level 1, a slow group never served a limited token's claim by id](bugs/limited-claims-in-a-slow-group.md)
- [Hosts that were installed again took revoked tokens](bugs/reinstalled-hosts-forget-revocations.md)
- [On a nearly full node, a herd's newcomers evicted each other](bugs/newcomers-evicted-each-other.md)
- [One node that refused the token stopped `status` and `can-stop`](bugs/one-node-refused-the-token.md)
- [One token's connections kept every other client out](bugs/one-token-took-every-connection.md)
- [Revoked tokens that still worked](bugs/revoked-tokens.md)
- [The list of revocations stays full after the signing key is replaced](bugs/full-list-of-revocations.md)
- [Two nodes that had missed a revocation vouched for each other](bugs/stale-nodes-vouched-for-each-other.md)
- [What a stranger's connections could hold](bugs/strangers-connections.md)
- [`renew` could not move the expiry](bugs/renewal-under-an-ending-authority.md)
- [`renew` wrote a certificate that the node did not trust](bugs/renew-wrote-an-untrusted-certificate.md)
- [`renew` wrote certificates that no node could use](bugs/renewal-beside-a-second-authority.md)
- [`revoke --name` left one of the name's tokens working](bugs/revocation-by-name-misses-a-token.md)
- [`revoke` said nothing of the nodes that had missed it](bugs/revoke-beside-a-stopped-node.md)

### Tools

- [The manual promised more than was measured](bugs/the-manual-promised-too-much.md)

### Workers

- [A Python Worker with a timeout never opened its session](bugs/worker-never-opened.md)
- [A Python worker with 300 handlers let every lease lapse](bugs/renewals-in-single-file.md)
- [A Python worker with a timeout stopped asking, and lost its task](bugs/timed-out-holder-stopped-asking.md)
- [A Worker in a crash loop made its task's lease grow without end](bugs/crash-loop-lengthened-a-lease.md)
- [A Worker that had restarted dropped its result after a recovery](bugs/restarted-worker-dropped-a-result.md)
- [A Worker that was revoked while its site was lost was never told](bugs/revoked-worker-at-a-lost-site.md)
- [A Worker that woke after a day ended its successor](bugs/sleeping-worker-ends-its-successor.md)
- [A Worker's renewals waited behind its completion's claim](bugs/renewals-waited-behind-next.md)
- [A bad result during a failover ended a Java worker](bugs/bad-result-ended-a-java-worker.md)
- [A busy Worker still held a recovered task unawares](bugs/busy-worker-held-a-task-unawares.md)
- [A child that ran its own Worker shed its parent's mark](bugs/a-childs-worker-shed-its-mark.md)
- [A connected Worker drove through a quarantine](bugs/worker-drove-through-a-quarantine.md)
- [A forked child of the example robot ignored `terminate()`](bugs/example-robots-children-ignored-sigterm.md)
- [A handler that was cancelled by other code ran without limit](bugs/stop-that-nobody-ordered.md)
- [A handler's thread drove on beside the task's next run](bugs/ended-run-passed-its-checks.md)
- [A killed Worker whose handler had a process pool still took a task](bugs/dead-workers-child-took-a-task.md)
- [A long exception stalled a Worker on a full disk](bugs/long-reason-stalled-a-worker.md)
- [A restarted Worker did not wait for a command under `su` or `sudo`](bugs/successor-beside-a-command-under-su.md)
- [A restarted Worker drove beside its predecessor's child](bugs/successor-beside-a-child.md)
- [A stop suspended a Worker's renewals and reports](bugs/stop-suspended-renewals.md)
- [A stopped worker ended its successor, or waited for itself](bugs/stopped-worker-went-on.md)
- [A successor drove beside a worker that was cut off](bugs/successor-beside-a-cut-off-worker.md)
- [A token file that was missing for a moment ended a Worker](bugs/token-file-missing-for-a-moment.md)
- [A wall clock that was set back hid a Java device's sleep](bugs/clock-set-back-hid-a-sleep.md)
- [A worker in a second child of fork repeated operation IDs](bugs/forked-worker-shared-its-key.md)
- [A worker reported no completion while claims were rationed](bugs/completion-waited-for-its-claim.md)
- [A worker took a cut list of its tasks for the whole](bugs/cut-list-taken-for-whole.md)
- [A worker's read of its tasks held up its renewals](bugs/read-held-up-renewals.md)
- [After a recovery, a Worker did a finished task again as if it were new](bugs/worker-redid-a-task-after-a-kept-renewal.md)
- [After a recovery, a worker held a task unawares](bugs/worker-held-a-task-unawares.md)
- [After a restore, a worker ran a finished task as a new one](bugs/restored-task-ran-as-new.md)
- [After a restore, an older Worker moved beside a spare that was cut off](bugs/older-worker-beside-a-hidden-spare.md)
- [An asyncio handler was cancelled inside its own stop](bugs/handler-cancelled-by-its-own-stop.md)
- [In a child of `fork`, `job.check()` passed for a task that another robot held](bugs/job-in-a-forked-child.md)
- [In a restored cluster, generations fell at a new site](bugs/generations-fell-at-a-new-site.md)
- [Odd numbers changed a task's outcome](bugs/odd-numbers-changed-outcomes.md)
- [One expired report held up a Worker's others](bugs/checking-worker-sent-no-reports.md)
- [Refused reports starved a large Worker's renewals](bugs/refused-reports-starved-renewals.md)
- [Renewals waited behind a completion that a full disk refused](bugs/renewals-behind-a-refused-report.md)
- [The asyncio Worker gave a task back in mid-move](bugs/aio-worker-gave-back-a-moving-task.md)
