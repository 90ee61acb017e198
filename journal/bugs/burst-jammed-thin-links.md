# A burst of enqueues jammed a group on thin links for good

Topic: Overload and memory

Found by a model that traced the seeds which still failed at 0.5.0, and shown on real nodes.

**How it showed.** Three nodes could each send 4 Mbit/s. 400 producers each sent one task of 12 KB until it was confirmed. After two minutes one had been, and all of a robot's claims had failed. Eight at a time, the same orders took 23 s.

**Cause.** A replica kept more in flight than the links carried in a call's 4 s, however late its messages landed. So each landed after its deadline and did nothing, and its retry took the same way.

**Fix and cost.** [A limit above all of the window's floors](../decisions/flight-limit.md), which also covers large writes and batches.

**Tests.** `ThinLinkScenariosTest`, `FlightLimitTest`, and in `OverloadTest` the two on late landings.
