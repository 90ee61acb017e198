# Snapshots that the log's trimming spoiled

Topic: Slow nodes and links

Found by a model testing replication: a pause of 0.6 s, or a change of sequencer, during a transfer had the whole copy made again. The log after the snapshot
is kept only while the sequencer says that a replica wants it, and the log is trimmed every 20 ms.

| gap | fix | test |
|---|---|---|
| The sequencer counted only replicas that were responsive at that instant | One that was catching up counts for 10 s of silence. One that was in step does not, so a crash holds no log | `theLogIsKeptForAReceiverThatIsSilentForAMoment` |
| A new sequencer knew nothing of the transfer | It keeps everything until each replica has answered, for 10 s at most | `aNewSequencerKeepsTheLogUntilTheReceiverHasAnswered` |
| A copy of over ten minutes, while the cap fills, began again for ever | The reprieve doubles each time that wanted entries go, up to 64 times the usual | `aCopyThatOutlastsItsReprieveEndsAtALaterTry` |
| Until the first chunk came, nobody knew the snapshot's place. That test found it: the doubling changed nothing | The receiver names the log's end as it was when it asked | The same |

By the code, a receiver also left a donor after 0.6 s of suspicion however much it had copied, and a donor closed while the receiver waited for its own disk.
The receiver now waits as long as it has already spent, up to 10 s, and shows life while it writes. `TransferScenariosTest` shows both.

The cost: the log may stay up to 10 s longer after a failover, and enqueues are paced more slowly after a spoiled copy.
