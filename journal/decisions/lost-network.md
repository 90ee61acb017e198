# Finding a network that is back

Topic: Replication and failover

## Problem

After 8 s without Wi-Fi a Java device waited 5.4 s more, with no server at fault. `acceptance/gaps.py` shows it: devices reach a secure cluster through a router in a network namespace.

The kernel repeats unanswered data, and unanswered attempts to connect, at doubling intervals. A client that finds one connection silent spoils its standby with the hedge,
and then dials every other node, so all that it has is in backoff when the link returns. If the interface is down instead, each attempt fails at once, and the clients' own pauses grew to 2 s.

## Options

| option | why not |
|---|---|
| Wake the old connections | New data waits behind the old. Only Linux 6.15 can cap the backoff, and a new address ends them anyway. |
| Keep one idle connection unspoiled | It is a third connection for each device, and is dead under a new address. |
| Replace a silent connection at short intervals | A node that is merely stalled takes each of them, and gets a handshake for each. |
| Replace only an attempt to connect that is unanswered | On a link with a round trip longer than the interval, none would ever succeed. |
| Race such an attempt with fresh ones | Chosen. |

## Design

A probe is one more SYN for a connection that has yet to connect, every 150 ms, to one node after another. The first socket stays, so a slow link still connects.
A stalled node's kernel answers at once, so a stall causes no probes, and a refusal earns its pause as before. The first attempt that gets through ends the others, and the time
that it waited is not held against the node. So a device makes one handshake when the network returns, and its standby follows at a random moment. A client with no node left to dial,
as behind a balancer, gives up its silent connection after half a second, and twice as long each time.

Python makes each probe a copy of its own. My first version left the attempts that it had given up to the kernel, which went on dialling: after a gap of 8 s the nodes got 30 connections from each device.
They are now shut down. After two silences it also passes over its idle connections, since all may be dead.

## Measured

Ten devices, half claiming every 20 ms and half waiting in a claim. The longest wait from the link's return, in ms, and the connections that nodes accepted from each device in the next 2 s.
One run each, on a machine that other work kept busy.

| client | gap of 8 s | before | after |
|---|---|---|---|
| Java | Packets vanish | 5,434; 1.4 | 108; 1.0 |
| Java | The interface is down | 536; 0.2 | 70; 0.4 |
| Java | That, and a new address | 1,405; 1.0 | 158; 1.0 |
| Python | Packets vanish | 203; 5.2 | 113; 1.5 |
| Python | The interface is down | 1,852; 1.4 | 137; 1.5 |
| Python | That, and a new address | 1,753; 1.6 | 118; 1.5 |

After gaps of 60 s of all three kinds, the longest wait was 185 ms for Java and 126 ms for Python. A waiting Python claim has a second connection for its pings, which is the extra half.

## What remains

A claim that waits notices a loss only at its next ping. If the address changes in a gap shorter than that, it can take the ping's 500 ms and about 350 more. The longest seen was 485 ms.
