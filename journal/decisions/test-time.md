# Fitting the tests into ten minutes on two cores

Topic: Testing

## The problem

`mvn verify` must pass in a fresh clone on two cores within ten minutes. Timed in parts under `taskset`, it needed
about 1,100 CPU-seconds, and mostly used one core: compilers have one thread, and modules and test classes took turns.

All figures are single runs on a machine of 32 cores with a load average of 65 to 130 from other work. That also
stretches CPU time: one compilation took between 12 and 17 CPU-seconds on different cores in the same minute.

| part | CPU-seconds |
|---|---|
| Compilers, Javadoc and packaging, in 343 s | 289 |
| The tests of `cli`, of which `RealProcessesTest` took 164 | 335 |
| The simulator's tests | 235 |
| The other tests | about 200 |

## What was tried

| option | result |
|---|---|
| Build two modules at once (`.mvn/maven.config`) | Kept. The simulator runs beside `fleet` and `cli`, on one thread so that real nodes get their share. |
| Two test JVMs for `dispatch`, `storage` and `server` | Kept. Every later module waits for these. Not for `cli`, whose clusters already fill both cores. |
| A class archive that the compilers share | Kept. Compiling `group` fell from about 15 to 12 CPU-seconds, and there are twenty compilations. |
| Huge pages for compilers and tests | Kept. 13.6 to 11.6 CPU-seconds for `group`, which is within the noise. |
| The quick compiler only, for Maven and Javadoc | Kept. The protocol's Javadoc fell from 16 to 7 CPU-seconds. |
| The serial collector for compilers | No gain. |
| The quick compiler only, for the simulator | About 255 CPU-seconds against 235. |
| Find a slow check in Error Prone | It is 76% of a compilation, but only NullAway reaches 2%. |
| Find slow reference code | A wrong guess. The simulator's profile is flat, and the reference is about half of `ModelTest`'s 24 s. |
| A class archive for the tests' nodes | A start falls from 2.2 to 1.4 CPU-seconds, but an archive needs a class path of jars alone. Not done. |

With all that was kept and every test, a run took 720 s and 1,030 CPU-seconds. So the slowest whole-cluster tests
have the tag `slow`, and run with `-Pslow`, as in CI. Without `ChangingClusterTest` and four of `RealProcessesTest`, a run
took 488 s and 819 CPU-seconds. The short fault run and all simulator seeds stay in the plain command.

Maven warns that the toolchains plugin is not marked as safe for a parallel build. Its only shared state is a cache
behind locks, which the parent project fills before any module starts, so `.mvn/jvm.config` silences that logger.
