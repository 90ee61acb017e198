# Proving that all of a crashed program is gone

Topic: Workers

## The problem

A restarted worker [resumes at once](resuming-at-once.md) if it can prove its predecessor gone. The proof was a lock that children of `fork` inherit. Testers [found three children that did not have it](../bugs/successor-beside-a-child.md), and any `subprocess` or Java `ProcessBuilder` was a fourth. Each had a small fix of its own, and none of those covered the next.

## The options

These were weighed by reasoning. Only the last was built.

| what shows that a process is the predecessor's | why not |
|---|---|
| The lock, kept open while waiting and mapped into memory | It ends at `exec`, so it misses `spawn`, `forkserver` and `subprocess`. Java passes on no descriptor |
| The predecessor lists its children | A crash can come between a child's start and the list, and a daemon is no longer its child |
| A variable in the environment | Java cannot set one, `env={}` drops it, and an earlier child cannot be given it |
| The session or process group | `setsid`, `timeout` and `start_new_session` leave them, and siblings share them |
| Any orphan that is younger than the predecessor | It is safe, but any service that starts later would make the worker wait |
| A cgroup of its own | It needs rights that a robot's program rarely has |
| A bit of `coredump_filter` | Java could set it itself, but two robots on one computer would have the same mark |
| **A number in the limit on file locks** | |

Linux has ignored that limit since 2.4, every kind of child inherits it, everybody can read it in `/proc`, and a program can set it for children that it has already. That last covers a fork server or pool that began before the first task.

## Details

- The mark is made of the process's id and start time, in 30 bits for 32-bit kernels. Two programs that share one only wait for each other.
- A child that runs a worker too [keeps the mark that it has inherited](../bugs/a-childs-worker-shed-its-mark.md), in the hard limit.
- A program is marked before its first handler, whether or not it has the lock yet.
- A search lists `/proc` until no new process appears, since one may start another and end meanwhile. A zombie does not count, unless it still has threads.
- An earlier worker of the same program counts as gone once it has let the lock go, which it does only when no handler runs.
- A note covers the mark, so one of 0.5.0 proves nothing.

## Cost

With 464 processes and a load average of 91, Python took 124 ms to mark itself, and 171 ms for a whole search, once each. Each later task costs 0.2 ms. Java also runs `prlimit` once, and once for each earlier child.

These now wait out the lease after a crash, where they went on at once:

- A program that leaves any process behind, even one that moves nothing.
- A Python program in a new container, unless it was the old one's first process. The old one may still be running, and cannot be seen.
- Java without util-linux's `prlimit`, as on Alpine or Android.

A service that the handler only talks to escapes the mark. The manual names that.

## Commands whose limits are reset

PAM [resets them](../bugs/successor-beside-a-command-under-su.md) for `su`, and may for `sudo`.

| what shows that such a process may be the predecessor's | why not |
|---|---|
| It is an orphan, and younger than the predecessor | As above. Which ancestor adopts orphans cannot be read, either |
| The same, within the predecessor's session or cgroup | `start_new_session` leaves the one, and without systemd all share the other |
| **A flag in `coredump_filter`, beside the mark** | Chosen. It passes through `exec` of a set-uid program, and anybody can read it |

The flag was rejected above as the only mark. As a second one it is consulted only for a process that has lost the first, so two robots on one computer wait only for each other's privileged commands. It is bit 7 without bit 8, which dumps private but not shared pages of persistent memory.
A program that cannot set it, as on a kernel without core dumps, counts as unmarked and waits. A reset command that itself runs a worker has a mark again, and is found only by the `su` or `sudo` that waits for it.

## A wait that stays

A tester found that a worker which is restarted after a recovery waits out its lease, since its note covers the claim's token. I tried on paper to note the attempt instead. But a spare may give the task back uncounted and claim it again, and then only the token tells the two claims apart. Adding the session's generation fails too, since a restore takes that back. So there is no proof, and the manual now says so.

A second attempt found a way to know the claim: at level 4 the renewal of tokens could keep a task's first token, and `held` could show it. That costs an ordinary request nothing. It was not built, because it proves too little. Take two histories:

1. The robot's program stops. The cluster is lost, and restored.
2. The robot's program stops. A spare opens its name, waits out the lease and moves. It is cut off, the cluster is lost, and the restore lacks the spare's session.

The restarted program finds the same file, the same processes and the same cluster in both. In the second it must wait, so it must in the first. Going on would rest on the operator's having stopped every robot, which a Worker does not assume elsewhere.
The wait is for what is left of the lease, which runs down during the quarantine. So it is long only if the resume follows the recovery within minutes. `DeviceLockTest` keeps its known issue.
