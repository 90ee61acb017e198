# A second owner's tasks vanished when a forgotten site came back

Topic: Commands

Left open when [the directory first learned sites back](directory-learns-back.md). Found by the model that made that change.

**How it showed.** The directory and a shared group were recovered to before a site was added, while no running node and no file knew of the site. The group then confirmed tasks in the site's zones.
When a node of the site returned, those tasks were in no answer, and nothing said so. If a node had been added meanwhile, it had the name of one of the site's, and the site was never learned back.

**Cause.** A group gave up whatever zones the map took from it, on the assumption that they had no tasks. And a recovered directory went on numbering nodes from its old map.

## What no design can do

- **Prevent the second owner.** The nodes that run, and the operator's files, are the same to the byte as those of a cluster that never had the site. That cluster must serve the zone, so this one does.
- **Merge the two histories.** Each owner may have confirmed the same id with another payload, or given the same lock to another device. No one state agrees with both.
  A producer that found the zone empty may also have sent work again that the site has long finished. To enqueue it unasked would send a second robot.

So the tasks cannot stay in their zone, and a person must choose.

## The fix

At the entry that takes a zone away, every replica writes the zone's unfinished tasks to `set-aside/`, as `viewq import` reads them (`SurrenderedZones`). The log, the alert and `viewq status` say so.
The files are synced before the replica goes on, so a crash repeats them. A replica that cannot write them stops, with its data and the cause. No entry changes its meaning, so this works at level 1.

The same holds for a moved zone that a recovered parent has served. Its tasks were set aside before, but only as a store that no command reads.
A model testing the fix found that they got no files after a second recovery, that a blocked task lost its delay, and that `import` refused a reply's id. That now has `~` for its control character. More followed in [names](set-aside-names-were-cleaned.md), [steps](set-aside-steps-out-of-order.md) and [searches](given-back-zone-in-searches.md).

A recovered directory skips 1,000 node numbers (`NodeNumbers`). The map lists the gap, so that a node from it counts as new, and not as removed. That needs level 2.

| considered | why not |
|---|---|
| Have the group hand the tasks over by itself | See above: it cannot know which are done |
| Report the tasks for as long as the store has them | The report could never end without a new entry that deletes them |
| Rename whichever node came second | A name is in certificates, rosters and disks, and until then two machines would vote under it |

## Found on the way

| suspected from the code, and shown in `RelearningTest` | now |
|---|---|
| A map that had a node brought it back after a later map had removed it | The directory also learns back which numbers have been used. [So are removals](removed-node-came-back.md) |
| A site that the recovered directory knew only as planned was founded again on empty disks, without a word, and repeated its tokens | Its groups wait for `viewq recover --start-empty`. This needs level 2 |
| Such a site got its groups before its nodes were heard, perhaps with other kept zones | It waits for them |

A zone move or a new site after the recovery still [took the numbers of the forgotten groups](forgotten-site-kept-out.md). Nodes collide only if over 1,000 were forgotten, or if two recoveries begin from one map.

**Cost.** After a recovery of the directory, n1004 follows n3. A group stands still while it writes the files. A site that really had not started when the directory was lost needs `--start-empty`.

**Tests.** `ForgetfulDirectoryTest.aSecondOwnersTasksCanBeImportedThoughANodeWasAddedBeforeTheSiteCameBack`, `OwnedZonesTest` and `RelearningTest`.
