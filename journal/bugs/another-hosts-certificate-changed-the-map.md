# Any certificate of the firm's authority could replace the map

Topic: Tokens and certificates

Found by a model that tested certificates, tokens and bad input.

**How it showed.** With `init --certificates`, a printer's certificate said hello as n2, at the printer's own address and from a later era. Its map, which listed the printer as n4, reached all nodes within 5 s. It then copied a group. A map of an unknown level stopped the node. 0.4.0 refused that certificate.

**Cause.** A hello with another address was taken for that of a namesake from another history, and its certificate was checked against the address that it claimed. Without a `viewq:` name, that host was all that it needed.

**Fix.** A host is proof only if this node's map gives it. Anyone else needs the `viewq:` name, and the host that it claims as well. See [who may do what](../decisions/who-may-do-what.md).
Two smaller faults went with it. A guest's source address was kept as a fallback for the name's true owner. And a guest could ask which groups a node holds, and counted as a peer with which the map had been compared.

**Cost.** With certificates that lack the name, a forgotten node whose name has gone to another is no longer told of that. One that the map did not list never was.

**Test.** `PeerRightsTest.aCertificateSpeaksOnlyForTheNodeThatItProves`. Four of its twelve rows fail on 0.5.0. The two smaller faults have no test of their own.
The finder's mock of a peer knows level 3, and so is only a guest at level 4. It was run both as it was and with level 4.
