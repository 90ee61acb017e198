# A late answer is no reason to dial

Topic: Overload and memory

## The problem

[The recipe's fleet fed its own storm](../bugs/recipe-kept-a-storm-of-handshakes-going.md). A client cannot tell a busy node from a frozen one, so it must do something that is harmless to the first and passes the second.

## The options

| option | verdict |
|---|---|
| Allow 2 s, as the bench did | It ends the storm, and makes every failover last 2 s |
| Resume TLS sessions | The tester tried it: 22,309 new connections a second, against 8,151 and 13,887 |
| Only learn the patience | Not tried. A device learns from an answer, and dials several times before its first slow one |
| **Learn it, hedge on open connections, let losers finish, and spread redials over 10 s** | Chosen |

A loser may finish only if it can do no more than be replayed. An enqueue without a session could reopen a cancelled task, and a waiting claim would keep its connection for long, so those are still reset. A 429 no longer costs the connection. A device with one address keeps a second connection to it, or it would have nothing to hedge on.

## Wrong guesses

- **A fixed pause of 1 to 2 s before a dial** passed the kill. But a fleet that met cold, starved nodes had no answer to learn from. It dialled up to 1,973 times a second, and twice its sessions were not all open in time. The pause now doubles up to 4 to 8 s, and a handshake may take as long as an answer. The same start then peaked at 1,074, in one run.
- **A budget of prompt dials for the Python client** would have slowed a device that changes its Wi-Fi three times in 30 s. It now becomes patient only once a node that it dialled past has answered after all. So it still passes a frozen node, or takes a new address, at once.
- **Always trying an open connection second** kept a reader of many zones at a lost site's survivor, from which it had turned on purpose. `test_moves.py` caught that. The preference now holds only for a call that began on an open connection.

## Measured

The tester's port of the recipe to C was changed in step. Its script now has the devices follow the recipe throughout, and also demands the earlier waits after 30 s. Five nodes shared three cores, for 5,000 devices with TLS. Other work used those cores too, at a load average of 110 to 250, so the waits say little. Each row is one run.

| devices | fault, at what share of the capacity | before: operations a second; median wait | 40 to 70 s later: operations; dials a second | wait 30 to 40 s later |
|---|---|---|---|---|
| The former recipe | A kill, at 65% | 1,416; 533 ms | 1,011; 1,684 | 802 ms |
| With the fixed pause | The same | 1,513; 154 ms | 1,555; 0 | 160 ms |
| The recipe | A kill, at 80% | 1,787; 287 ms | 1,653; 0 | 145 ms |
| The recipe | Three times the capacity for 20 s, from 65% | 1,412; 249 ms | 1,489; 0 | 83 ms |

One more run at 80% did not carry its load calmly before the fault, with no dials, and was given up. The burst's first try never opened all its sessions, while the machine's load average rose above 2,000.
That load came from a fleet of 1,200 Python clients, 100 to a process, whose nodes shared one core. It opened 44 sessions, and so says nothing of a storm after a fault. By reading, a copy whose thread has not yet run counts as unable to connect, and brings another every 150 ms. That is a lead.
The full size needs 12 quiet cores, and has not been run.

## Cost

A device without a standby waits 1 to 2 s for a frozen node, where it waited 100 ms. That is so for up to 10 s after its start or a fault. `silent-python` now waits that long before each trial, and has not been measured again.
The bench's HTTP devices hedge and heed `Retry-After` as the recipe does, so its figures at saturation are not those of earlier releases.

Two tests of the first copy's survival through many hedges now set the pause to 0, and assert what they did.
