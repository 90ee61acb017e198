# A worker's lock and a node's state were open to other users

Topic: Tokens and certificates

Found by a model that tested certificates, tokens and bad input. It read these in the code.

**How it showed.** The Java Worker made its lock by the umask, so another user could lock it and make the Worker wait out its leases. `--state` was made 0755. A `tickets.key` that a node had written before it got `--state` was never erased.

**Fix.** The lock is 0600 in 0700, as in Python. A new `--state` is 0700, and the old `tickets.key` is deleted if the directory can be written. What exists keeps its mode.

**Tests.** `DeviceLockTest.noOtherUserCanOpenTheLock`, and `NodePlacesTest.theRecordsArePrivateAndNoTicketKeyStaysBehindInTheHome`.
