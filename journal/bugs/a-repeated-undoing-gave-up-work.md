# A repeated undoing gave up confirmed work, on either side

Topic: Backups, founding and recovery

Found on real nodes by a model that tested [the turning back of an undoing](an-undoing-gave-up-a-late-change.md). Neither case needed `--force`, and `gap` listed the task in both.

**The host's work.** The command was killed while it turned back, and was repeated. It exited with 0, and the host's late task was gone.
`LateWork` looked only at the promotion just before the undoing. That was now the turning back, in which the host had never served. It now looks at each, back to the last that is known to have begun.
Going back to any in which the host has served would be wrong: the site may have served since, and turning back would give that up.

**The site's work.** A site came home from a lost host, and one of its nodes failed during the command. One group served, and confirmed a task. The node and the host returned, and the command was repeated, as it had said.
It found the host's work in the other group, took all groups back there, and said that nothing was lost. It now refuses once any group has begun. Both sides may then have work, so only `--force` and `gap` are left.

**Cost.** After that refusal, the other groups wait for the operator.

**Tests.** `LateWorkTest.itIsTakenBackAgainIfTheCommandEndedWhileItTurnedBack` and `itIsNotTakenBackOnceAGroupHasBegunAtTheSite` both failed without the fix.
