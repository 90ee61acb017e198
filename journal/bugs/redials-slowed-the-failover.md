# A fleet's redials slowed the failover

Topic: The Java client

A model that studied a fresh cluster's first fault found it. The longest wait for a silent server had gone from 114 to 130 ms in 0.4.0 to 175 to 776 ms in 0.5.0.

That release had each client replace a lost standby connection within 2 s. A warehouse's handshakes then took the survivors' cores just as they worked off their arrears.

The Java client now picks a moment within 10 s. In that study, three runs in turn gave 776, 257 and 185 ms before, and 101, 119 and 112 ms after, with 10 million tasks on one machine of 32 cores.

The cost is that a client is longer without a standby, so a second fault within 10 s meets more handshakes. That has not been measured. The Python client and the recipe [have the same rule](../decisions/no-dial-for-lateness.md). `PacingTest` has the limits.
