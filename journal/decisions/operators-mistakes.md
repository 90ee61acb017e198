# Guards against operators' mistakes

Topic: The cluster

Each of these let a command succeed while it did the wrong thing.

## The wrong cluster

Without TLS, an import went into a test cluster that had taken over the ports in `client.toml`.

| option | verdict |
|---|---|
| The command compares the id in the first map that it gets | Covers one connection. Clients send a write behind their first ping, and a failover opens others later. |
| A client keeps to the first cluster that it meets | Cannot tell which is right, and strands devices after a restore onto the same addresses. |
| The client names the id, and the node checks it | Chosen. Natively it rides on `authenticate`, whose refusal already voids what was pipelined behind it. Over HTTP it is a header, answered by 421, so that a client can tell a stranger from a refused token and try the next node. |

The libraries take the id as a setting and do not read `client.toml`. Neither has a TOML parser without a new
dependency, and the file names the admin's token, which no device should have.

## "Did this operation happen?"

`resolve` was the only way to ask, and it aborts what has not happened. Letting supervisors use it would let a
question make a slow robot's completion fail. The look-up is a read of the same table. Its price is a third answer,
`undecided`.

## Opt-in guards that became defaults

| command | what went wrong by default | now |
|---|---|---|
| `release` | It could take a task from the next robot to claim it. | It takes only overdue and dead tasks, unless told what to expect. The HTTP verb [followed later](changing-a-verb.md). |
| `revoke ID` | A mistyped id was revoked, with status 0. | An id that is not on record needs `--force`. |
| `can-stop` | It believed one node's map. A new node's lists no replicas, and a cut-off node's may lack some. | It passes over a new or removed node, and counts every node that says it votes. |
