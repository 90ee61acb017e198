# TLS and tokens

Topic: The cluster

## The problem

When a node dies, its 8,000 devices reconnect at once, possibly all to one survivor. Each makes a full
handshake and presents a token that the survivor has never seen. All must be answered within 2 s, and the
devices that are already connected must not notice.

The figures are CPU time, from a 32-core x86-64 machine that other work overloaded (load average 90 to 140).
They are higher than a quiet machine's, so the ratios say more than the figures.

## The TLS library and the key

Full TLS 1.3 handshakes through Netty's handler, in memory on one thread, in five rounds of 500, on JDK 25.

| library | key | server, first round | server, last three | client, last three |
|---|---|---|---|---|
| JDK | P-256 | 4,130 µs | 1,160 to 1,290 µs | 1,640 to 1,790 µs |
| JDK | Ed25519 | 4,370 µs | 1,370 to 1,950 µs | 1,500 to 2,070 µs |
| JDK | RSA-2048 | 4,910 µs | 2,310 to 2,450 µs | 1,210 to 1,320 µs |
| **BoringSSL** | **P-256** | 1,300 µs | **390 to 490 µs** | 540 to 620 µs |
| BoringSSL | RSA-2048 | 1,800 µs | 1,220 to 1,390 µs | 640 to 740 µs |
| BoringSSL | Ed25519 | Netty finds no key material for it | | |

The stampede so costs 10 CPU-seconds with the JDK and 3.5 with BoringSSL, whose price is a native library;
the node has two already. The Java client keeps the platform's `SSLEngine`, since it runs on Android and a
device makes only a few handshakes. Resumption would not help a stampede unless nodes shared ticket keys,
and plain HTTP devices cannot be relied on to use it.

## The token's signature

One check, with the JDK's providers, in the last three of four rounds:

| signature | check | for 8,000 | can a node make tokens? |
|---|---|---|---|
| HMAC-SHA256 | 0.7 to 1.0 µs | 0.01 s | yes |
| **RSA-2048** | **41 to 45 µs** | 0.35 s | no |
| ECDSA P-256 | 560 to 650 µs | 5 s | no |
| Ed25519 | 740 to 760 µs | 6 s | no |

Ed25519, the usual choice today, would cost more than the handshake. RSA costs a tenth of one, and keeps
the signing key off the nodes. Its tokens are about 460 characters long. A token that has been seen costs
one SHA-256, 0.5 µs: each connection remembers its last, and a table of 65,536 slots serves load balancers
that send many devices' tokens over one connection. The native protocol presents a token only once.

With one fixed algorithm the format takes about 80 lines, so there is no JWT library. Bouncy Castle makes
the certificates.

## Keeping handshakes apart

These were weighed by reasoning, not measured.

| option | why, or why not |
|---|---|
| Handshakes on the loops that serve requests | 8,000 of them are most of a second on each of four loops, ahead of connected devices' requests. |
| Netty's delegated tasks on a pool | That moves only the certificate and signature callbacks. The key exchange stays on the loop. |
| Separate loops, from which a connection moves when it is done | Chosen. Peer connections already move in this way. |
| Stop accepting while N handshakes are unfinished | N silent or distant clients would stop the port. |
| Stop accepting while the handshake threads are behind | Chosen. The pace follows the CPU alone, and the kernel's backlog keeps the order. Unfinished handshakes have a separate, large cap. |

One real node with eight handshake threads took 8,000 connections at once, three times over. Each had its
own new token and opened a session; all 24,000 got 200. The driver shared the machine.

| round | handshake threads | serving loops | JIT compiler | until the last answer |
|---|---|---|---|---|
| 1, just after the start | 5.0 s | 3.0 s | 9.9 s | 7.3 s |
| 2 | 3.5 s | 1.4 s | 3.0 s | 3.3 s |
| 3 | 3.1 s | 1.1 s | under 0.05 s | 2.0 s |

So a warm node needs about 0.39 ms on the handshake threads and 0.14 ms on the serving loops for each
device, and at least three free cores to take them all in 2 s. The wait of connected devices was not
measured. A token's first check is a third of what remains on the serving loops.

## Acting as another worker

The node that takes a request knows the token, but only the zone's group knows whose a session is.

| option | why, or why not |
|---|---|
| Session names that cannot be guessed | They would become secrets, though they are in every operation ID and many logs. |
| Check in the local replica before multicasting | It may lag, or be on another node. |
| The request carries the bearer's name, and delivery checks it first | Chosen. Every replica refuses alike, before any result is looked up or stored. As a field of the request, it crosses relays and the log with no new format. |

Binding only devices would not have been enough: a producer could have superseded a robot's session. So
all roles but admin own only their name and the names below it. Claim tokens can be guessed too, and a
`requeue` of another's task is a `release` in effect, so delivery also checks the holder. Duplicates in
flight share a multicast only if they carry the same name, or a stranger's copy would get the owner's result.
