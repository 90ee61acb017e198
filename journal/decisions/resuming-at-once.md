# A restarted worker that need not wait

Topic: Workers

## The problem

A robot whose program restarted in mid-task stood still for the rest of its lease, 320 s by default. The wait is there because [the earlier process may only be cut off](../bugs/successor-beside-a-cut-off-worker.md), and still be moving.
The cluster cannot tell that case from a crash. The device can, but whatever it keeps on its disk may be copied to a spare robot.

## What has to be proved

That no other process can be moving for *this task*. That the last process on this device is gone does not show it: a spare may have taken the name in between, and the last process may itself have been waiting for another.

So a worker holds a lock on a file, and notes there each task that it is alone with, together with `resumed`, the cluster's count of openings since the claim. A successor goes on if it has the lock, and the count is higher by exactly its own opening. No node had to change.

These were weighed by reasoning. Only the last was built.

| design | why not |
|---|---|
| A lock alone | It says nothing of a spare on another device |
| Note the session, and go on if the new one is its next generation | One write for each session and not each task, and it would cover a claim whose answer never arrived. But a restore takes generations back, so a spare's session could get the noted number |
| Know the device by `/etc/machine-id` | It is on the disk |
| By its MAC address or its firmware's UUID | Containers and cheap boards share those, and a wrong guess sends two robots to one pallet |
| **Note tasks. Know the device by the kernel's boot id and the file's inode, and across a reboot by a `serial` that the application gives** | |

So a crashed program needs no setting, and a rebooted device needs one.

## Details that took thought

- **A count is noted only after a renewal that was sent later than it was read.** A read of what the worker holds can already include a rival's opening. Noting that number would let the next process pass the rival.
- **A note is a digest** of the boot, the place, the names and the claim. A torn write then matches nothing, and an old note is still true, so the file needs no care. It is synced only if there is a `serial`, and off the worker's thread.
- **The serial counts only after a reboot.** Within one boot, two containers with copies of the file have the same serial and different locks. LXC and systemd-nspawn give each container a boot id of its own, which would pass for a reboot, so the serial is ignored where that id is on another file system than its directory.
- **Python uses `flock`,** which a child of `fork` inherits, as it may inherit the job. Java has only POSIX locks, which the two do not see of each other, so their files have different names. That missed many kinds of child, so since 0.6.0 both [mark their processes](marking-a-workers-processes.md).
- **A POSIX lock is no proof by itself.** A process loses it when it closes any descriptor of the file. I took care only of the worker's own. A model that tested it had the application copy its state directory, paused it, and saw two processes move for one task. Java's notes now name their process, which must be seen to have ended (`Processes`). That cannot be seen from another PID namespace, so a Java worker in a new container waits.
- **A successor keeps trying the lock,** so it also goes on when a living predecessor has failed at its next renewal and ended.

A process that dies between a claim and its note, or whose waiting claim is answered after a power cut, leaves no proof, and the task waits as before.

## Measured

From the start of the program to its first move, after SIGKILL in mid-task, with the default lease, one node without TLS, and a machine at a load average of 48:

| worker | three restarts, ms | its first start, ms |
|---|---|---|
| Python | 174; 164; 253 | 168 |
| asyncio | 239; 241; 174 | 259 |
| Java | 507; 473; 481 | 544 |

A reboot is tested only with a made-up boot id (`DeviceLockTest`, `test_device_lock.py`). `test_workers.py` runs real processes through a crash, a frozen predecessor, a copied directory and notes that are out of date.
