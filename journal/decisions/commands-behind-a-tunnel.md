# Commands behind a tunnel

Topic: Tools

**Problem.** Through `ssh -L` to one node, task commands worked, but `status`, `views` and `cluster show` said that no node had
answered, and exited with 4. They read the map through the tunnel and then dialled only the map's addresses. With a firewall that
left one node's own address open it was worse: `status` called a healthy cluster down.

| option | verdict |
|---|---|
| Rewrite the reached node's address in the map, and change nothing else | `status` would say that one node is ready and no group serves. Behind a balancer the address is no one node's, so `recover` could vouch at the wrong node. |
| Let every node proxy inspection requests to any other | Everything would work, but it adds a forwarding path that carries admin tokens, and clusters of earlier releases lack it. |
| Use the tunnel only for what any node can answer, and the node's own survey for the rest | Chosen. `/v1/overview` is in every release, because the dashboard needs it. |

**Design.** `Tunnel` probes only if the node that answered was not given by its own address, and beside the check of the map, so it adds
no wait. `HiddenNodes` asks for the node's survey only about nodes that gave the command no answer and that no peer suspects. An
ordinary outage therefore costs nothing more, and a survey that is a second old cannot bring a killed neighbour back.

`can-stop` needs each node to try its disk, and `recover` must not go on without the log of a node that runs. Both exit with 4 and name
the addresses. A "yes" from `can-stop` stands even so, because it counted the hidden nodes as failed.

**Left as it is.** Behind a balancer that spreads connections, a backup's chunks can be asked of the wrong node. The backup then fails
and says so.
