# Rolling upgrades

Topic: The cluster

## Problem

Every upgrade stopped the cluster. The hello took exactly one version, a sequencer always wrote the newest log format, and one such entry halts an older follower.
A release cannot be changed once it is out, so 0.3.0 must already have all that it needs to run beside its successor, although it has only one level itself.

## Design

The [guide](../../docs/internals/levels.md) has the rules. The newer release does all the adapting. The older one only has to skip the end of a longer hello, and to stop cleanly at a level that it lacks.

| question | options | choice |
|---|---|---|
| How does the directory know what nodes run? | Each node reports into the map when it starts; the command's node exchanges hellos with all | Hellos. A report can be old: a site that is cut off may have gone back since, and would be refused as a whole on its return. Reports would also make a version of the map for each restart, which goes to every node. |
| What of a node that goes back between its hello and the rise? | Two phases, in which each node first promises on disk; treat it as too late | Too late. The gap is the 3 s that a proposal may take. A promise would bar going back while an upgrade is stuck, and would need a way to call it off. |
| Should readers skip unknown fields and frames? | Yes; no | No. An older steward would drop the map's new fields when it edits it, and an older replica would compute other results. Only `viewq status`, which changes nothing, skips them. |
| Do heartbeats get room to grow? | A length; nothing | Nothing. Both ends know each other's levels from the hello, so the newer sends the older form. |
| Where does a disk record the level? | A file of its own; the saved map | The map. It is read before the directory is opened, since even a start that fails changes the identity and the witness. A group can be ahead of the saved map, so its row and its entry are checked too. |
| Does the map always have `level`? | Yes; only above 1 | Only above 1, since the command line of 0.2.0 refuses unknown fields. |
| Does the command fail while a group is behind? | Yes, as `revoke` does; it warns | It warns. Such a group is only late in getting new verbs, and follows by itself. |

## What failed

At first a node stopped when a hello showed that it was too old. `BadPeerTest.damagedHellosDoNoHarm` then stopped a healthy node with a damaged hello. Now it refuses the link and logs why.
That also lets a site that went back behind a cut go on serving.

## Evidence

Five planted bugs are all caught by `LevelChecker`. The simulator has no hellos and lets an old program take any map, so there the groups' own checks must stop it: at the entry, at its store, and at a snapshot.

A throwaway "0.4.0" was made by the guide, with a new byte in each logged operation, a new format version for the map, and a longer hello.
Three real nodes went to it from 0.3.0 under load, one went back, and the level rose; all 11,992 answers were right. 0.3.0 then exited with 2 on those disks, and with the `map` file deleted it did so at a group's row.
With the new byte written from level 1 on, as by a contributor who forgot the level, the same scenario failed: the node that went back halted on its own log.

That run showed that the bench's count of error replies, which `sigterm` and `rolling-restart` share, was wrong. It counted `task_unavailable` for the load's own updates and cancels of tasks that had been claimed meanwhile.
Those are right answers, and made up all 40 "errors" of 13 further restarts. They no longer count, and the bench names the kinds of any others.

## Limits

- A directory that is recovered while no running node has the newer map falls back to the old level. Groups keep theirs, and `viewq cluster upgrade` mends it.
- The hellos go to 256 nodes at a time, and the answer is due in 4 s. That has not been tried on a thousand nodes.
