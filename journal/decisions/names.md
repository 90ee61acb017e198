# Host names, and nodes that stay down

Topic: The cluster

## The problem

Three nodes known by name ran in network namespaces, with a name server that could be made silent or slow.

| case | before | after |
|---|---|---|
| The server is silent for 33 s, and then the network is cut for 3 s. Longest wait of a device | all of the 48 s watched | 3.3 s |
| One node returns under a new address. From listening to ready | 19.0 s | 0.2 s |
| All three do, and the records follow 2 s later. From right records to serving | 28.3 s | 1.2 s |
| All three restart while the server is silent. From listening to ready | not within 25 s | 0.7 s |

Each figure is one run, on a machine that other work kept busy.

Every dial asked the JVM. It keeps an answer for 30 s and a failure for 10 s, whatever the record says, and after that
it has nothing. So its cache was too long for a node that moved, and too short for an outage. Reading the code found more:

- Only a name's first address was ever dialled.
- The survey let Netty resolve names on the one thread that all its inquiries share.
- The Java client had four threads for all look-ups, even of plain IP addresses. Four names that hung stopped every new connection of the process.
- The Python client asked the name server for each new connection, from a new thread for each copy of a request.

## Options

Only the last was built.

| option | why not |
|---|---|
| Short cache times alone | They mend the move, and make the outage begin sooner. |
| The JDK's `networkaddress.cache.stale.ttl` | The caller that refreshes still waits for the silent server. It helps no new process, and a library may not set it for its application. |
| Netty's DNS resolver | It knows the records' lifetimes, but goes around the system's name service switch, and the client has no Netty. |
| Put IP addresses in the map | The map needs the directory, which needs links. Clients may also see other addresses than nodes do. |
| An address book in front of the system's resolver | Chosen. Nodes and the Java client share the class. |

## Choices within it

A node dials what it knows at once, and the look-up runs beside it. Its redials come every 256 ms, so an old address costs
little, while a wait would delay the refusal that proves a crash. A client waits 100 ms for a new answer first, because
an old address may now be another node's, and a failed TLS handshake looks like a wrong setting.

Only the lower-numbered node's connection is kept, so a node that starts without a name server cannot just wait to be
called. It has two other sources: the addresses that it saved, and those from which peers call. Both are used only while
look-ups fail. Otherwise a test copy of a whole site would dial the real one from its saved file, and a cloned machine
would be called back as if it were the node.

With several addresses, a refusal counts as a death only at the one that last worked. A name often has an IPv6 address
at which nothing has ever listened.

The Java client cannot get past its JVM's cache. Changing the letter case of the name would, since the cache's key is the
string as given, but that would overrule the application's own setting. So the manual names the two properties.

## Exit statuses

The systemd unit gives up after status 2, and every `ConfigException` at start-up gave it. A port or a lock in use and an
address that is not yet assigned gave 1 already, and a node never resolves its own name to listen.

One option was to retry every status, as Docker does. A wrong setting would then start a JVM every two seconds for ever, and
`systemctl status` would not say "failed". So the exception's cause decides. An expired certificate is retried too, since a
clock can be ahead as well as behind, and a tool may renew the files.

Ordering the unit after `time-sync.target` was left out. Where that target waits for the network's time, a site that has
lost its uplink would never start, though its clocks may be good enough.
