# A slow client among strangers stopped all requeues, or was kept out

Topic: Leases, sessions and time

The first was found by a model testing [the fix for speaking strangers](speaking-strangers-held-requeues.md), on real nodes. The second was suspected from reading it.

| how it showed | cause | fix |
|---|---|---|
| Strangers that sent only a TLS hello turned a full node's seats over. One client that sent its token 0.8 s after connecting then stopped all requeues | Each stranger was compared with the slowest client's whole time | One that is still in its handshake is compared with the slowest handshake. The requeue came 15 s late, as without that client |
| A holder whose handshake outlasted the turnover got in only by luck, and could lose its task after 15 s | The oldest stranger went first, wherever it came from | Those of an address with over 8 strangers go first, and are compared only with clients from such addresses |

**What stays.** If the slow client shares the flood's address, as behind a proxy, or the flood has hundreds of addresses, nothing tells them apart. Requeues then stop while such a client has lately got in, and are 15 s late otherwise.
Dropping the margin of twice the slowest time was rejected, since it trades a late requeue for a second robot.

**Cost.** A counter for each address with strangers, and a walk over up to 256 seats for each newcomer at a full node.

**Tests.** In `SeatsTest`, `oneSlowClientThatGetsInDoesNotLetStrangersStopRequeues` and the two after it. The first was an expected failure. It now also says that the client's handshake ended at once, as it did on the real nodes.
