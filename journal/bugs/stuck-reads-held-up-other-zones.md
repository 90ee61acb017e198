# Sixteen stuck reads held up an asyncio client's other zones

Topic: Commands

**Found by** a model testing the clients.

**How it showed.** Without `timeout_s`, 16 reads of a group that was down kept every other read and opening waiting.

**Cause.** All zones shared 16 turns, which bound the threads and connections of a large `gather`.

**Fix.** Each zone has 16 turns, and a read gives up its shared turn after half a second. Turns for each zone alone would let one `gather` over 5,000 zones start 10,000 threads.

**Cost.** A read waits half a second for every 16 reads ahead of it that get stuck. An outage of many zones takes more threads.

**Test.** `test_aio_turns.py`, which now waits for the read where it slept for 2 s. That sleep only ended a test that could never pass, and would fail a sound client on a busy machine. No time is promised, and the old client still fails.
