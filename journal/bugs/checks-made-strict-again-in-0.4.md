# Five checks had been made weaker

Topic: Commands

Models that read the first fixes of 0.4.0 found that five checks had been loosened along with them.

| check | what it let pass | now |
|---|---|---|
| `TotalOrderChecker` | Any first position, in any group | Only the one that the map gives an added site's group. `GroupCheckersTest` shows it failing |
| `SimulatedDeadlines` | Every unanswered request on a node whose replica might stop | Only those under way when it stopped |
| A successor's test in `test_workers.py` | A predecessor that moved on for 9 s | Two heartbeats, as before |
| `ZoneMoveTest` | The manual's steps for carrying a copy over were untested | They have a test of their own |
| `test_openapi.py` | Six described fields that never occurred | A tour loses a move and the directory, and meets them all |
