# What a promotion can know of its loss

Topic: Backups, founding and recovery

A promotion reports a position and a time for each group, and operators have producers send again from that time. Testers of 0.5.0 made the time false in two ways: [the copy was not the one that was used](../bugs/a-promotion-lost-more-than-its-plan-showed.md), or [its keeper's clock had stood still](../bugs/a-keepers-old-clock-hid-its-lag.md). The rule now is that a time which cannot be shown is unknown. The options below were compared by reading, and only the chosen ones were built.

## Where the time comes from

| option | why, or why not |
|---|---|
| Store the planned position beside the time, and drop the time if less is kept | A new field of the map, so level 3 would keep the bug or need a second way |
| The new sequencer reports the time with the position | Its node may not be the one that had the copy, and a copy's record ends when it becomes a replica |
| Keep the plan's time, since the recovery now has a floor | A second command and `viewq recover` can finish a promotion, and neither has that plan |
| **The command repeats the change with the times, once the positions are in the map** | It needs no new field, and any interruption leaves the time unknown. A directory of 0.5.0 ignores the repeat, so the time is unknown there too |

The floor names nodes, and no positions. A recovery compares the ends of logs, which a copy does not report, and it goes on from the newest of those that take part.

## An unknown lag

| option | why, or why not |
|---|---|
| Compare the clock with other nodes' after a reboot | A host that loses power restarts all its nodes, with the same wrong time |
| Report the saved date, and let the command judge it by its own clock | It overstates by as much as the keeper's clock was ahead when it saved, and clocks need not agree |
| An absent lag in every message | Keepers pass ages on to each other, and 0.5.0 would not read it |
| **A lag of 41 years** | Every comparison, in both releases, takes the copy for the oldest. Only what prints a lag must know the number |

## Changed tests

`StandbyScenariosTest` demanded the right lag after a reboot. It now demands that after a restart of the process, and an unknown one after a reboot. `PromotionsTest` gives the times in a repeat of the change.
