# An idle Python client lost its cluster

Topic: Commands

**Found by** a model testing the clients.

**How it showed.** A client that made no call while all the nodes that it knew were replaced never found the new ones.

**Cause.** Only answers tell of a new map.

**Fix.** After two seconds without a call, a background thread asks where the client's zone is. It slows to every 30 s while that fails, and ends when the client is closed or dropped.

**Cost.** A thread, and a small request every two seconds that no group sees, for each idle client with `discover`. A process that is suspended for the whole move still cannot know.

**Test.** `test_discovery.py`, which now waits for the new node where it slept for 3 s. That sleep only ended a test that could never pass, and would fail a sound client on a busy machine. No time is promised, and the old client still fails.
