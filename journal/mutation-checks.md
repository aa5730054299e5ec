# Mutation checks: the tests can fail

A passing fault test proves little until it has been seen to fail. Each patch in
`baton-verification/mutations` removes one safety check. `baton-verification/mutations/run` applies it to a
temporary copy and lists the tests that fail, so production code has no switch for it.

Apply repeats the fence and sequence checks of admission, and halts the replica on a violation. A patch of
admission alone would be "caught" by that halt and say nothing about the tests. So the patches remove both.

## Results

One run per patch, on commit 708a5bb. Every simulator test ran. Of the tests on real processes, only those in
the last two columns ran, to save time on a shared machine; the script runs all of them by default.

| patch | simulator tests that fail | real processes: fail | real processes: pass |
| --- | --- | --- | --- |
| `drop-fence`: the fence and ActiveToStandby are ignored | 15; `everyServerRefusesEveryEpochDuringThePause` and others report an acknowledgement during the pause (P2) | `everyEndpointRefuses…` (a put is acknowledged in the drain), `pausedLeaderAndLoader…` (a receipt beyond the watermark), `switchoverIsSafeWhenRoleChanges…` and `tenAlternating…` (the pair never becomes healthy again) | none |
| `drop-log-fence`: only the server's role record refuses | `leaderWithoutTheNewRoleRecordIsStoppedByTheFenceInItsLog`, the random seeds | none | the four that fail with `drop-fence` |
| `drain-wait-for-lag`: promote once the pause has lasted as long as the lag at the fence | 6; `immediateSwitchoverWaitsForTheTrueWatermark`, `lagAboveTheMaximumPauseRollsBack` and others report an early promotion (P4) | `switchoverRollsBackAlthoughTheLagEstimateIsSmall` | `tenAlternating…`, `immediateSwitchover…`, `abortEnds…`, `switchoverIsSafeWhenRoleChanges…` |
| `drain-on-small-lag`: promote when the lag is at most 2 s | 5; `everyServerRefusesEveryEpochDuringThePause`, `abortDuringTheDrainRollsBack` and others (P4) | `switchoverRollsBackAlthoughTheLagEstimateIsSmall` | as in the row above |
| `skip-sequence-check`: duplicates and gaps are accepted | 18, with history violations | `chunkAndRowThatAreResent…` (an assertion on the resent requests); `partlySavedChunk…`, `tenAlternating…` and `killedServersRecover…` (an HTTP load stops making progress) | none |
| `skip-gap-check`: only gaps are accepted | `switchoverIsSafeWhenRoleChangesTakeSecondsToArrive`, the random seeds | `killedServersRecoverAloneAndAsAMajority` (11 violations; acknowledged inbound rows are missing) | both producer tests, `tenAlternating…` |

## Wrong and damaged disks

Each of these patches names the accident that finds it. The table also has those for clocks, loads and the catalog. Seeds 1 to 100 ran once per patch, on d360a9a; `supersede-equal-version` ran on 38ab719.

```sh
JAVA_TOOL_OPTIONS='-Dbatondb.simulation.accidents=DISK -Dbatondb.simulation.seedCount=100' \
  TESTS='RandomSimulationTest#everySeed*Healing' baton-verification/mutations/run PATCH
```

| patch | accident | failed seeds | typical failure |
| --- | --- | --- | --- |
| `trust-wall-clock` | `CLOCK` | 46 | a partition's time is wrong |
| `ignore-load-versions` | `CATALOG` | 60 | a write ranks below a load that opened before it |
| `supersede-equal-version` | `CATALOG` | 15 | a missing row is marked `superseded` |
| `skip-change-barrier` | `CATALOG` | 36 | a server acts on the old state |
| `ignore-stream-witness` | `ROLLBACK` | 38 | an operator's command never ends |
| `accept-old-disk` | `DISK` | 21 | a server trusts a disk of which a witness has seen more |
| `ignore-other-cluster-witnesses` | `DISK` | 10 | the same, with every witness in the other cluster |
| `discard-returning-disk` | `DISK` | 29 | no progress after healing |
| `admit-duplicate-server` | `DISK` | 51 | the original process halts |
| `discard-damaged-disk` | `BIT_FLIP` | 32 | no progress after healing |
| `forget-damaged-batch` | `BIT_FLIP` | 12 | two different rows at one position |

`forget-damaged-batch` first survived all 100 seeds. A damaged batch matters only if the third replica lacks it and the
other copy returns last, which independent faults did not produce. `damageBatchWithOneOtherCopy` injects that combination.

## After the fixes of the known bugs

All 20 patches were caught on f2dd084, each by six scenario classes or 100 seeds of its accident; those seeds pass without a patch. Only the scenarios caught `drop-log-fence`, `drain-wait-for-lag`,
`ignore-other-grantors` and `ignore-store-renewals`.

They had also run on c84b289, each with one to three scenario classes and 30 seeds of its accident. Each was caught. The scenarios missed
`ignore-other-cluster-witnesses`, which failed 5 seeds. The seeds missed `drop-log-fence` and `ignore-other-grantors`, which each failed three scenario runs. No test on real processes ran.

## What the checks taught

- **Both drain patches first survived the tests on real processes**, including the one with 40 s of lag. A large
  lag is the easy case: any estimate says "wait". On a healthy link the fence arrives sooner than a status round
  ends, so an estimate is never wrong there either. The dangerous case is a small lag in front of a large backlog,
  because the lag is the age of the oldest missing row. `switchoverRollsBackAlthoughTheLagEstimateIsSmall` was
  added for it, after the commit above. It passes on any machine, but detects the patches only where 24 MB can be
  written in about a second.
- **Only the simulator catches `drop-log-fence`.** The fence in the log matters when a leader has a quorum and an
  old role record. Real servers pass the record to each other with every heartbeat, and SIGSTOP or a cut link cannot
  stop those messages without stopping Raft too. The simulator can block one lane. On real processes the resumed
  leader does answer with its old epoch, but in the run that was examined it had already learned of the new Raft term.
- **Ten switchovers under load are a weak test by themselves**: they pass with four of the six patches. The
  scenarios that hold a switchover in one step do the work.

## All 28 patches on the round's last commits

Each was caught on `dbfb87f`, and again on `39dbd75`. To fit a saturated machine, only the patched files were compiled, in front of the commit's classes. The related scenario classes then ran until the first failure, and after them up to 100 seeds.
No test on real processes ran. The scenarios of its area missed `ignore-other-cluster-witnesses`, which seed 29 of `DISK` caught, and `gateway-hides-attempt`, which seed 27 with all accidents caught.
