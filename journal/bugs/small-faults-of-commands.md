# Three small faults of commands

Topic: Commands

Found by a model testing the operator's tools.

| how it showed | cause | fix | test |
|---|---|---|---|
| `viewq up` failed after `cluster replace` | It started every node's directory, and a removed node refuses to run | It goes by the newest `cluster.map` among them | `ChangingClusterTest.aLocalClusterStartsWithoutTheNodesThatWereReplaced` |
| `cluster add ,` succeeded | Picocli splits commas alone into an empty list | Every list refuses them | `OddArgumentsTest` |
| `status --json=true` failed without an object | Only the bare `--json` was looked for | Both count | `OddArgumentsTest` |

None has a cost. The manual also said that `revoke` needs `--force` for every id that is not on record. That holds only where there is a
record: without one, every revocation would need it, and it would catch no mistake. The manual now says so.
