# Three checks that had become easier than in 0.3.0

Topic: Testing

A model that read the changes to the tests named them. Each is back as it was. The system needed no change, so nothing costs more.

| check | had become | now |
|---|---|---|
| `Simulation.finish` | Every run waited for its links to drain before the quiet time began | The class is that of 0.3.0 again. Only two new stories of `SitePaceScenariosTest` needed the wait: their links of 1,000 bytes a second keep that speed for what they were given, so their fault outlasts the healing. They now wait for its end themselves |
| `BusyFollowerScenariosTest` | Its follower's apply thread was made quick | The first test is back, with its drawn speed and 20 trials. Beside it, 600 trials run with steady passes of 40 µs, 1 ms and 8 ms, under the same limit of 40 ms |
| The planted bug `claim-unprepared` | It took out two rules, since one alone no longer halted anything | It takes out only the rehearsal. `HeldLocksScenariosTest` catches that, because one entry then tidies any number of lanes. The form with both is `next-fails-after-completion` |

Steady passes of 10 ms were tried too, and a trial reached exactly 40 ms. A claim needs several passes beside its round trip, so that limit cannot hold for any speed.
