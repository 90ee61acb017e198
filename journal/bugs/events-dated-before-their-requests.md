# Events were dated before their requests were sent

Topic: Leases, sessions and time

A model that checked clients' records saw it once: nine events were up to 0.65 s early, after four failovers on links of 1 Mbit/s. The manual promises about 50 ms. In the simulator, one failover on a round trip of 400 ms makes them 208 ms early.

**Cause.** A date is group time plus an offset, which a timer message renews. A follower's clock is behind by the time that the sequencer's quickest word took, and a flush loses that much. The new sequencer could renew the offset only once it served, and by then it had ordered every request that was sent again.

| option | verdict |
|---|---|
| Send the timer message before the sequencer's own new requests | It misses all that are sent again, and those of followers |
| Hold all ordering until the application has spoken | It would slow every failover |
| Let any request set the offset | The dates would jump between the nodes' wall clocks |
| A field in the view | It needs a level, and puts the application's dates into the group |
| **Let the application name an epoch's first message** | Chosen |

**Fix.** A new sequencer asks `Application.firstMessage`, and orders that before all else. The dispatcher gives an ordinary timer message that ends no lease, if the offset is over 50 ms wrong. Any release can apply it.

**Cost.** None: that message used to come a round trip later. A replica that has not served since its start knows no offset, and still corrects it only then.

**Test.** `EventTimeScenariosTest`. `SenderOrderChecker` passes over such a message, which is meant to overtake, and may be lost with its epoch. All other checkers judge it like any other.
