# Claim tokens that are ahead of the clock

Topic: Backups, founding and recovery

An era is a date in seconds, and its tokens begin at a million times that. A promotion or a replaced site begins 3,600 eras above the last, since the old side may go on counting. If the last was within the hour, the tokens are then ahead of the clock, and a new cluster that is restored in that hour gives lower ones (`PlacementTest`). This is still open. The options were compared by reading.

A restored cluster knows only its backup and the clock, and the backup may be older than all that happened. So its first era is some function of the date, which must be above every era that the lost cluster can have reached by then. The lost cluster may itself have been restored a moment ago, by the same function. That leaves no room for a fixed margin, so one of the two must give way.

| option | why not |
|---|---|
| Restore a day ahead | Each recovery of the restored cluster is then ahead of the clock too, and adds the margin. A second restore would fall after a plain recovery, which is safe today. Its new sites' tokens would also be above the dates of their own recoveries |
| Have a restored cluster read all its dates a day ahead | It has neither fault, and mends every cluster but the restored ones. Added nodes do not know that their cluster was restored, so the map would need a field |
| No margin beyond the clock | A promotion ten seconds after a recovery would leave a running old side ten million numbers before its sessions and tokens meet the new side's. That trades a fault after three disasters for one after two |
| Wait until the clock has reached the era | A promotion could wait for an hour |
| Keep the margin for sessions, and date tokens at the resume | The best of them: by then the old side has stopped. But tokens would depend on the nodes' clocks, which eras were made to avoid, and the renewed tokens of held tasks would have no margin |

## Generations

A session's generation is its position plus the era's first number. A new site's positions begin above its former owner's generations, so a site that is added after a recovery, and is then recovered itself, has two dates in them. A site within that one leaves one date out, and its generations are lower.
To pass the sum on would put the inner site's tokens decades ahead of the clock, and the fourth date would pass 2^53. Generations that are the larger of the two would mend it, but would fall once, as the level rises. This too is open, and is known only from reading.
