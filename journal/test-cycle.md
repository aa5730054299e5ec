# The test cycle

## Problem

`.ci/run` took 17 minutes on 32 cores, and 22 minutes while other builds shared them. The log of that run shows:

| phase | seconds | cause |
| --- | --- | --- |
| nine modules before `baton-verification` | 253 | sequential; 200 s are tests, which no later module needs |
| `baton-verification` | 1,005 | one of 8 threads ran every class without `@Execution(CONCURRENT)`: commands 498 s, API 246 s, simulator 208 s |
| `baton-distribution` | 80 | started after everything else |

The fault tests on real processes were the obvious suspect, but they already ran in parallel and ended halfway.

## Decision

- The classes of `baton-verification` run in parallel, with the same limit of one deployment per 4 cores and 6 GiB.
  On 2 cores they still run one at a time. The long classes with sequential methods start first.
- Independent modules build in parallel. The random simulation uses every core, so it runs alone.
- A script that built once and then ran three suites at once is in 5f96088, and was removed. It put 32 simulator threads and
  the storage tests beside 8 deployments, whose elections use real time, and CI no longer ran the README's command.

No test, limit, timing or seed count has changed.

## Result

The idle time is not measured. The process suite is the critical path, with an estimated 3,400 s of deployments in the log above.
On 8 threads that is 7 minutes, plus about 1 for the isolated classes and 2 for the build.

At a load average above 200, the first parallel run failed a test with a short real-time window:
`BenchCommandTest` saw no bulk row in its 4 s.
`BenchCommandTest` had run alone before, and is now `@Isolated`.

## Options that were considered and not tried

| option | why not |
| --- | --- |
| more than 8 deployments on 32 cores | Leases and elections use real time, so starved servers would fail tests. |
| fewer cores for the simulator's JVM | `SeedRunner` derives its seed count from the core count. |
| one deployment for several classes | Many tests kill servers or change roles, so they would depend on their order. |
| a module for the simulator | `PartBoundaryTest` holds its boundary, and a pattern selects its tests. |
| static analysis beside the tests | It needs a second copy of the tree, and gains about a minute. |

## A short run, and suites side by side

**Problem.** `.ci/run` had grown to 26 minutes, and `mvn verify` ran all of it, so no change could be checked quickly. The aims were a run of five minutes, and 15 for everything.

| change | evidence |
| --- | --- |
| `mvn verify` is the short run: unit tests, each scenario at one seed, 200 random simulations and three process tests. | |
| Static analysis is a profile, and its compiler runs on C1. | A build with Error Prone took 4.7 minutes and 19 of CPU time, against 37 s for the launcher's build without tests. C1's own gain was not measured. |
| A module's unit tests run in one JVM per 8 cores. | Every later module waited for the storage and server tests. |
| The simulator, static analysis and the models run at idle priority, beside the short run and then the process tests. | The earlier attempt starved servers because it had no priorities. |
| The simulator's scenarios use every core. | They had the limit of deployments, 8 threads. All simulator tests now take 5.6 minutes by themselves, of which 2.7 are the 2,048 random seeds. |

No test, limit, timing or seed count has changed for this.

**Result: about 20 minutes, so the aim is missed.** The machine is the limit, not the order: its 32 cores were over 90% busy during the process tests, and the suites at idle priority
ended with them. Each process test starts a deployment of over ten JVMs. `RollingUpgradeProcessTest`, which is new, takes 12 minutes by itself.
Class data sharing for the tests' JVMs, which needs jars instead of class directories, and one test for each upgrade procedure were not tried.

**What failed.** Maven drops a system property whose whole value is `${surefire.forkNumber}`, so parallel JVMs shared one range of ports.

## The tail of the run

**Problem.** The run took 23 minutes. `RollingUpgradeProcessTest` needs 12 of them and little CPU, but started only after the short run, and the two `@Isolated` classes ran alone after it.

| change | evidence |
| --- | --- |
| Those three classes start with the run, in suites of their own. | From the structure; no gain of its own is measured for any row. |
| The process and distribution suites compile during the short run. | |
| The simulation suite starts at each scenario's second seed. | The short run has the first, so a third of the scenarios ran twice. |
| The short run uses half the cores for its tests, instead of one thread per four. | It starts only three deployments. |
| Maven's own JVMs use only C1. | |

No test, limit, timing or seed has changed.

The first run took 13 minutes 13 s, but its short run failed after 4 minutes 23 s, before the simulator's module, so a passing run is longer by an estimated 3 minutes. The other process tests took 9 minutes after it.
The upgrade test ended after 9.6 minutes, and the simulation after 11.6. The short run's modules test one after the other, and `baton-protocol`, `baton-storage` and `baton-server` alone took 3.5 minutes.

| tried | result |
| --- | --- |
| ParallelGC and compact headers for the simulator | 160 seeds took 293 s of CPU time, against 295 s with G1. |
| A class data archive for the tests' servers | One server starts in 1.6 to 1.9 s of CPU time instead of 2.8 to 3.1. A deployment's 16 JVMs take 40 s, so that is an estimated 7% of the run. Not built: the tests run from class directories, which an archive cannot hold. |
| All process tests beside the short run | Not run. The suites at idle priority already fill the cores, so it would gain little, and the random simulation would starve the servers. |

**Next.** Run the process suites on jars, with one archive for each kind of JVM. Start them when the short run's unit tests do, since those leave most cores to the suites at idle priority.

## The short run on two cores

`mvn verify` at `ebaf0be`, pinned to two cores of a machine whose other cores were saturated, passed in **26 minutes 51 s**, with 35.5 minutes of CPU time. The aim of 15 minutes is missed, and
an idle machine cannot meet it either: two cores need 18 minutes for that CPU time.

| part | minutes |
| --- | --- |
| `baton-verification` | 17.2, of which `RestartProcessTest` 2.3 and `FailoverProcessTest` 1.8 |
| `baton-storage` | 4.2, of which `LegacyMigrationTest` 1.1 |
| `baton-server` | 2.2 |
| the other nine modules | 3.3 |

`.ci/run` took 22.5 minutes at `f90c3be`, with the drivers' suite, while other builds and a sweep shared its 32 cores. It has not been timed on an idle machine since. Nothing was changed for either figure.

**Next.** The short run must shed over 5 minutes of CPU time, and run two tests at once on two cores. Moving the two process tests above and the slowest storage tests to the long suites would drop no test.

## Fifteen minutes on two cores

**Where the CPU time went.** A sampler read each JVM's threads from `/proc`. Other work saturated the machine's other cores in all runs below, so an idle machine is faster.

| part | CPU seconds before | of which C2 | after, at `dbfb87f` |
| --- | --- | --- | --- |
| Maven and the compiler | over 95 | 49 | 54 |
| unit tests of ten modules | about 510 | 180 | 400 |
| the simulator | about 1,000, estimated | over 135 | 830 |
| three process tests | over 500 | | about 280 |

The cores were also idle for a third of the time: one module, one JVM and one test ran at a time.

| change | own gain |
| --- | --- |
| Maven and the unit tests use only C1. | Maven 40 s. Most modules a third to a half. None for `baton-raft` and `baton-storage`, whose random tests are long enough for C2. |
| The simulator's JVM inlines less. | C2 63 s instead of 135 s, and all scenarios about 10% less. That run had cores of its own, and the others idle priority. |
| It uses ParallelGC. | 34 s of collections instead of over 68. |
| Scenarios use every core, and the process tests follow in an execution of their own. Modules build in parallel, with two JVMs each. | 87% of both cores are used, instead of 66%. |
| Tests with a real role store, three exhaustive tests, and the regression and replay seeds have the tag `extended`. | 2.3 minutes without those seeds, which ran twice in `.ci/run`. |
| The formatter's check is part of the static analysis. | 17 s. |
| Two shorter process tests replace the restart and the failover, which `.ci/run` runs with the others. | 73 s instead of 4.1 minutes. |

No test, limit, timing or seed has changed, and `.ci/run` runs all of them.

| tried | result |
| --- | --- |
| `-XX:PerMethodTrapLimit=0` against recompilations | C2 80 s instead of 135, but the code was slower by more than that. |
| A profile of 1,200 seeds | Flat again: interface dispatch 9%, JSON 10%, the event queue 4%. |

| commit | time on two cores | CPU minutes |
| --- | --- | --- |
| `ebaf0be` | 26 min 51 s | 35.5 |
| without the formatter's and the last three tests' move, and with the failover test | 16 min 36 s | 28.8 |
| `dbfb87f` | 15 min 1 s | 26.1 |
| `9153659`, with four JVMs for `baton-storage` | **13 min 3 s** | 23.6 |

Each is one run, and the other cores were less busy during the last. **The 5 minutes on 32 cores are not shown.** The only run took 8 min 48 s, inside `.ci/run` at a load average of 170, and `baton-storage` had
2 min 56 s of it, with two JVMs. That `.ci/run` took 19.6 minutes.

**Next.** Most of a short process test is the start of 16 JVMs, which a class archive would shorten. `baton-storage` is the longest step before the simulator, and grows with each model test.

On `82801a7d` and a quiet machine of 32 cores, all of `.ci/run` took 14 min 10 s, and the short run 5 min 14 s beside the other suites.
