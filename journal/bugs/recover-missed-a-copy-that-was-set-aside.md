# `recover` did not find a last copy that was only set aside

Topic: Backups, founding and recovery

Known from [the design of splits](../decisions/splits.md), and reproduced by a model testing the operator's tools.

**How it showed.** A zone had moved to another site, and its former group was recovered to before that. Its nodes set the zone's tasks aside. The site then lost all its disks.
`recover` found no data, and `--start-empty` would have given the tasks up, though three nodes had them.

**Cause.** Only replicas report logs, and links exist only between a group's own nodes.

**Fix.** Such a copy gets a label, and a node lists the labels (`GET /v1/node/set-aside`). The plan shows the latest. After the confirmation, its holder loads it into a replica, and the group's nodes count that as a peer (`BackupLoans`).
The recovery itself is unchanged, since any node's log could always be adopted. The loan ends 30 s after the command has last asked, and the copy stays where it was.

| not chosen | why |
|---|---|
| The copy stays a replica | It could not tell when to go, and every group would link to its ancestors' nodes for ever. |
| Open every store in `set-aside/` | Others there are damaged, or the only evidence, and opening changes them. So copies made by 0.3.0, which have no label, must still be carried over. |
| The command carries the chunks | That needs a second way to install a snapshot. |

**Cost.** Room for one more copy on the holder, during the recovery.

**Test.** `ZoneMoveTest.aZoneThatIsLostAtAnotherSiteGoesOnFromWhatItsRecoveredParentSetsAside`. It used to carry the files over itself. It now only runs the command, after the holders have restarted, and makes the same last check.

The script that first showed it demands that a plain `recover --yes` succeeds. The site's own group has no copy anywhere, so that rightly needs `--start-empty`. With only that option added, the script finds every task of the moved zone.
