# What a lost history cannot tell

Topic: Backups, founding and recovery

Three admitted wrong answers were read again for a fix. Each comes down to [a pair of histories](assumptions-revisited.md) that look the same to the nodes that must act. None was run again.

## A repeated enqueue brings back a task that was done

A producer sends a task after the backup, a robot completes it, and the disks are lost. Or the producer's request never arrives, and the disks are lost. The restored group has the same bytes in both cases, and gets the same repeat. In the second case it must take the task.
Only something that has outlived the disks can part them. After a promotion that is the old side, and `gap` exports a stand-in for each id that was finished there. After a restore it is the floor, and the quarantine waits for a person to look.

## Many power cuts stretch a retry window

After a reboot, only the wall clocks say how long the machines were off. An outage of 10 s with true clocks gives the same readings as one of 9 s after which they are a second ahead.
A group that adds slack for the first case ends windows early in the second, and refuses a retry that it had promised to answer. One that adds none replays a result late, which applies nothing twice. So [the losses add up](downtime.md#what-is-left).
A part of each loss is only a message's time on its way, and could be measured. That would narrow the excess and not close it, and was not built.

## Removed or forgotten nodes serve until their first contact

A site that is cut off hears nothing, whether or not the directory has since removed or forgotten it. It must serve through a cut uplink. A lease from the directory would part the two, and would stop every site whose uplink is down for longer.

Nodes that have removed every node of a recovered directory never stop, since they take no word from those. To them, that directory looks like their own removed nodes on old images, which an operator has recovered by mistake. If its word counted, those machines could stop the true cluster.
