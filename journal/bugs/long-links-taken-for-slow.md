# Healthy sequencers stood back in turn on long links, and the group stopped

Topic: Slow nodes and links

Found by a model testing [the rule for a slow intake](sequencer-with-a-slow-intake.md), which had caused it.

**How it showed.** Three real nodes were 350 ms apart by round trip, and one follower's packets of over 1,400 bytes were dropped. Both healthy nodes stood back within 15 s,
and nothing was answered in the remaining 45 s. Five nodes with one slow follower changed sequencer five times in a minute. At 600 ms sequencers changed with no fault at all.

**Causes.**

1. A link counted as late after a fixed time, so a long one always was. Every majority then seemed to need a late link.
2. A node that had stood back waited 5 s for its turn, and began again after each failed flush of another. The bad node waited less, and so kept the healthy ones out.
3. A node that lags waited only one second, so it went before those, and then fetched their log through its bad link while all were wedged.

**Fix.**

1. `LinkWatch` counts only the time by which a round trip exceeds the link's quickest of the last minute (`Echoes`), if that took no more than about a second. Other waits use the link's state as before.
2. The 5 s are waited once in each outage.
3. A replica that lags behind a majority waits 10 s more. With 5 s, old probes that were still arriving through its slow link led it to depose the new sequencer.

On real nodes, groups of three and five at 350 and 600 ms kept their sequencer for a minute with either fault, and no request failed.
A sequencer whose intake fell to 1 Mbit/s was replaced within about 7 s in 5 runs of 5.

**Cost.** If only a lagging replica can lead, though it hears a majority that does not lag, the failover takes 10 s longer.
A route that becomes longer on an open connection passes for slow for a minute, which can cost failovers. A link that never has a quick round trip passes for long, up to a second.

**Tests.** `LongLinkScenariosTest` has one for each cause. `EchoesTest` covers the measurement.
The first cost is a known issue, found by a model testing this fix: five nodes that reached only a lagging hub did not answer for 11 s. No fix was tried.
`PartialLinkScenariosTest.aHubThatLagsBySecondsLeadsSoon` shows it, and is expected to fail.
