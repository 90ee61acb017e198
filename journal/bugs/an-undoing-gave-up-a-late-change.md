# An undoing without `--force` gave up a change that was confirmed just before it

Topic: Backups, founding and recovery

Found by a model that read the command. It counted the host's events, and then asked the directory for the undoing. The host confirms writes until it gets that map, so a producer's enqueue in between was given up with exit code 0. So was any amount of work, if the command was killed and repeated while the host was cut off.

**Cause.** No count is final while the group serves.

**Fix.** The command counts again once most of the host's replicas are fenced, and before the old nodes begin their era (`LateWork`). If it finds an event, it promotes the host again, whose disks still have everything, and refuses.
Leaving that step to the operator would have been simpler, but the site would then be down after a refusal. Stopping the host's writes first would have needed a new state of the map.

**Cost.** An undoing waits for the host's fence. One that is taken back ends the site's sessions. A change of a queue's settings has no event, so it is still given up, and `gap` lists it.

**Test.** `LateWorkTest` changes the map as a command would whose first count has passed.
