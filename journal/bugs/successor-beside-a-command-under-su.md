# A restarted Worker did not wait for a command under `su` or `sudo`

Topic: Workers

The model that built the marks foresaw it, and the manual named it.

**How it showed.** A marked program ran `su nobody -c ...` in a new session, and ended. The command's limit on file locks was `unlimited`, and the program counted as gone while it ran. `sudo` was not at hand.

**Cause.** The mark is a resource limit, and `pam_limits` resets those.

**Fix.** A [second sign](../decisions/marking-a-workers-processes.md#commands-whose-limits-are-reset) that PAM leaves alone. The same program then counted as gone only once the command had ended.

**Cost.** One more small file is read for each process in a search. A Worker may wait for another Worker's privileged command.

**Tests.** The way `sudo` in `test_device_lock.py`, and `DeviceLockTest.norWhileACommandIsLeftWhoseLimitsWereReset`.
