# Backups by site, and a lost site's way back

Topic: The cluster

A backup was of the whole cluster, so one site that was away stopped all of them. No site could be restored alone, and none closed. Now a backup names what it lacks, and the directory can give a lost site's groups new seats in a new era, after which the usual recovery goes on from a restored backup. A removed site keeps its groups, which live on as shared ones.

## A backup with gaps

A site's backup and a full one that missed some groups are the same thing: a manifest that lists every group, and the files of some. So one check judges both, and both can fill part of a new cluster. The manifest gets a version that 0.4.0 refuses, but only if it has a gap.

A copied parent says which children belong in the backup. An absent one cannot, so the map speaks for it, and its children are still copied. A group that is changing sites counts where most of its seats are, since it is lost with those.

A script of 0.4.0 that retries into the same directory now meets the partial backup there. Replacing that was rejected, since the second try may reach less.

## Restoring one site

| option | verdict |
|---|---|
| Install the old names again, and restore into those | Three old machines that return together would be a majority with the right names, and new machines need new addresses |
| `cluster replace` for each node | A group without a majority cannot move |
| Upload the backup to running nodes | One step fewer, but a second way to fill a store, and a half-filled state to refuse |
| A new kind of flush for restored groups | It would repeat what `recover` knows: the choice of logs, split children, the grant and the quarantine |
| **The directory writes a new lineup, in a new era** | Chosen. The `group` module did not change |

The lineup does three jobs by rules that existed. A log that is older than the recorded lineup allows no flush but a recovery. An old replica is refused every grant, and stops serving as soon as it sees the map. And it sets its data aside before it leaves, since an era has outranked it.

The era is one above the group's last, and not dated: the grant that follows is. The old nodes are marked as leaving and not struck at once, since shared groups still have seats on them.

Groups are chosen by their seats. One that has a replica or a recruit elsewhere keeps that, gets no backup, and goes on from its own history.

## Removing a site

| option | verdict |
|---|---|
| Delete its groups, and give the zones back to the shared ones | Tokens and positions would fall, cursors assume that a zone only passes to a longer name, moved zones derive their share from the site, and an old map would adopt it again |
| Keep groups without seats | Every search, feed, revocation and client map would have to pass over them |
| **Move its groups to the shared nodes** | Chosen. No zone changes its group, so a task that is enqueued during the command is not lost, and adding the site again is a move |

The price is eight idle groups for each closed site, and that a living site's events cross its uplink once. `--discard` is the lost site's path, with the shared nodes as heirs and an empty start.

## The metric

Only the command knows that a backup is whole, and a site that is cut off cannot reach the directory. So the command tells the nodes, each keeps a small file, and the alert takes the newest. It sends an age and no date, since a clock that is ahead would silence the alert.

## What the simulator found

The tests on real nodes all passed at once. The seeds, in which zones keep moving while the site is lost, then found two faults in their first 400:

| what happened | cause |
|---|---|
| A group that was moving out could not be recovered from the backup | Its move began again at once, and the newcomer still had a partial history. No group that owes an era moves now |
| A restored parent made a split again that its backup had passed | The deletion of sessions also took the row of zones, which a whole restore had always written anew |

The second showed only through a wrong demand of the checker, which expected a task that no backup had. After both fixes, 800 seeds passed. They stop removed machines by hand, since the simulator has no hellos that do.

## On real processes

One run, on a shared machine: three secure sites of three nodes in network namespaces, with 200,000 tasks at the site that was cut off. The cluster was at level 2, and the backup was 0.4.0's.

| step | took |
|---|---|
| `backup --site` within the cut | 14 s |
| A full backup outside, most of it waiting for the silent site | 81 s |
| From `replace-site` until `recover` had ended, with two refused restores, a killed one and 8 s of sleep | 30 s |
| Until the old nodes had stopped, once the link was back | 1 s |

As the command warns, the old side gave out a task meanwhile that the new one gave out too after `resume`.
