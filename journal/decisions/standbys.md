# Cheap dials, and a standby for every client

Topic: Replication and failover

## The problem

The slowest calls of a killed node's trials were those of clients without a standby: the Java client replaced a lost one at a random moment in 20 s, and without one waited six hedge delays before it dialled.
The Python client had no standby at all. The HTTP recipe opened a connection for each try and closed a late one, so it could throw away the very answer that it waited for, and waited up to 1,229 ms.
In a trace of a restart of all nodes, 235,000 refused dials cost 107 core-seconds, because the Java client made its TLS keys before it dialled.

## What was changed

| change | why this way |
|---|---|
| Keys are made once the socket is connected | A dial then costs a socket and a refusal |
| After all nodes have refused, one dial every 250 to 400 ms, and every second one to the sequencer | A client that begins at its sequencer needs no later handshake to reach it. The others' turns include the seeds, or a group that has moved would never be found |
| A lost or silent connection is replaced after 0.25 to 2 s (`StandbyTimer`) | Not at once, since [handshakes during a failover prolong it](first-failover.md). Going back to a preferred node still takes up to 20 s, since nothing is at risk meanwhile |
| Without a standby, a dial follows one hedge delay after an unanswered ping | Not after the late answer alone: just after a kill, every survivor is late and thousands of clients have one connection. A client that wants no standby keeps the old patience, since a whole fleet of those would dial at each hiccup |
| A full node closes a connection that has been idle for 5 s | The node need not know what a standby is. A young stranger is spared until strangers have a quarter of the seats, or each device of a herd would push out the one before it, and a flood still cannot close every standby |
| Replacements that follow each other slow down, to 32 s | Otherwise full nodes and their clients would trade standbys for ever |
| Ticket keys are random, saved, and erased after two days (`TicketSecrets`) | Deriving them from the node's key needs no file, but a stolen key would then open every TLS 1.2 session that was ever recorded |
| A native client's first token is checked before its connection leaves the handshake thread (`FirstToken`) | Pausing the connection on its serving thread, as HTTP does, would hide a holder's command behind the check. A token that comes over 50 ms after the handshake is still checked there |
| The recipe has a thread for each copy | A `select` on the sockets would be shorter, but a handshake with a frozen node would block it |

Sending one key share and not two would save a fifth of the client's handshake, by a profile. The JDK can do that only by dropping P-256 altogether, which TLS 1.2 and some balancers need, so it was left.

The bench's Java clients had shared one `SSLContext`, and so resumed each other's sessions. Each now has its own, which is probably why bringing up 17,000 clients takes its handshake threads 150 core-seconds, and not 89.

## Measured

`viewq bench --scenario silent-python --devices 4000 --rate 3000 --duration 2s --rest 3s`, on a machine that other work kept at a load average of 30 to 110. The longest wait of each trial, in ms:

| | before | after |
|---|---|---|
| Python client | 437; 197; 301 | 350; 240; 101; 141 |
| HTTP recipe | 1,037; 498; 947 | 368; 253; 100; 144 |

Both now wait alike in each trial, so what is left is the cluster's time and the host's. The changes were not timed one by one.

`stampede-standby` at full size on 32 idle cores took 966 ms, with a p99 of 755 ms for the other devices, against a target of 450. That is one trial, the cluster's first, in which the code of a failover is cold. The bench's standbys show no token, so all 8,000 signatures are checked in the stampede; a ping with a token was the next thing to try.

It was worse than that. A node checked only a connection's *first request* off its serving threads, and the ping without a token used that up. Now it is the first request with a token, and the recipe says to show one in the ping.
One trial then took 468 ms, with a p99 of 284 for the others. The engine had changed too by then.

[A quick start](quick-start.md) has the restart of all nodes.
