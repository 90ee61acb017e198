# All enqueues without a session shared one lane

Topic: Overload and memory

Found by a model that checked clients' records under faults.

**How it showed.** At 8 Mbit/s, one enqueue of 3 MB without a session made another zone's webhook wait 4 s and get 504. With no fault, a webhook waited 291 ms beside a load of batches, where a device waited 26 ms.

**Cause.** "No session" passed for a session named "". The group's lanes, the fair queue, the pools' queues and the port's throttles each kept those calls in one line, and openings without a worker too.

**Fix.** `Call.lane` names what calls have in common that must keep their order, and a call with neither session nor worker is its own lane.
That alone would have given a flood of them a turn each, against a device's one, and all of the memory for enqueues. So in `FairQueue` they take their turns as a zone of their own, do not widen the window, and leave the last of the memory to others. A throttle tells them apart by zone, and batches from single tasks.

**Cost.** A zone with both kinds of sender gets two turns to another's one. A flood without a session is refused when memory or time runs out, and no longer as soon as its line is a second long.

**Tests.** `ThinLinkScenariosTest.aWebhookPassesAnotherProducersBatchAsADeviceDoes`, `OverloadTest.aWebhookPassesBatchesWithoutASession` and `aDevicePassesAFloodWithoutASessionWhichLeavesItMemory`, and one in `ThrottlesTest`.
