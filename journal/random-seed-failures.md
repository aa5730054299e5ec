# Why one random seed in 1,200 failed

## Problem

The test suite runs 2,048 fixed seeds of the simulator, and any change of the protocol shifts their schedules. At a failure rate of 1 in 1,200, four of five
such changes would fail it. Two failures of commit `37b9cfb` had no diagnosis.

## Method

`SeedRunner` ran new seeds continuously, and now prints each failure as it occurs. Each failure was replayed on its own commit, with the message trace or with added
output, until the cause was seen. Each cause then got a scenario, which was seen to fail in the same way without the fix. A seed is no regression test, because the next commit shifts it.

## Causes in the product

| seed, commit | symptom | cause | fix | test |
| --- | --- | --- | --- | --- |
| 6105014, `39e52b9` | A strong read returned an old row. | A leader on restored disks confirmed a ReadIndex, and was deposed before it had applied it. Only a leader has a stop reason, so as a follower it answered, although the Standby had not confirmed the stream. | A strong read is answered only while its replica leads. | `DeposedLeaderScenarioTest#readDoesNotBypass*` |
| 6000138, `39e52b9` | A write that had timed out replaced a later one of the same client. | A step of the client's wall clock counted as an idle half hour, and replaced the producer id. Only the old id's cursor would have refused the late write. | While a write is abandoned, idleness is measured on the monotonic clock. | `ClientScenarioTest#abandonedWrite*` |
| 6200676, `79a8964` | A discard of the Standby caused two reports of a possible loss. | A replica noted the epoch in which it learned of the discard. If that was after the first report, it found no report for that epoch when it became the leader. | It uses the epoch of its wait. | `DiscardedWitnessScenarioTest#leaderThatLearns*` |
| 6104759, `39e52b9` | A load never ended. | [An unconfirmed time stayed behind every clock](unsupported-time-stalls-load.md). | It advances to its earliest witness. | `ClockStartScenarioTest#timeOfACorrected*` |
| 5008228, `37b9cfb` | A row that the Active had was `missing`. | A second failover had lost its replay. The replay of that report wrote it one version lower again, which the first report took for an older row. | Such a row is `recovered`. A replay still raises its version. | `ReplayScenarioTest#rowWhoseReplay*` |
| 6402971, near `cec78d5` | A complete export listed a row that was not lost. | A leader without the tail in its log had exported from its row store, in which a snapshot had raised a position above the cut. The next leader's export did not replace that row. | A complete export is read without the rows from a row store. | `ReplayScenarioTest#completeExportOmits*` |
| 6501433, `a91b484` | Two replicas differed after a recovery. | [The survivor's row store was ahead of its log](rows-ahead-of-the-log.md). | The row store keeps only what a checkpoint covers. | `RecoveryExportScenarioTest#survivorNeedNot*` |
| 6502087, `a91b484` | A crash of intact disks and a discard caused a report. | A server had crashed at the start of a wait for the Standby, when its log had a flag without an epoch. It returned five epochs later, and dated the wait to that epoch. The scenario then showed that restarted replicas also adopt a wait of an earlier epoch before they have applied their logs. | The flag has the epoch, and a stream that has passed it ends the wait. | `RestoredMajorityScenarioTest#voterThatCrashesAtTheStart*` |
| 1000000005, `0f49400` | No new client could write for 30 s. | Clients whose clocks were 108 s ahead had filled the cursors' memory. A cursor cannot be released before the time in its id, which could be an hour ahead. | While the memory is over half full, an id may be ahead only by the minimum idle time. The client then takes the partition's time. | `ChurnScenarioTest#clientsWithFast*` |
| 8300316, near `6defe90` | The Standby answered a strong read with old rows. | After `recover`, it received the stream again, and passed the epoch in which it had been Active. As a switchover's target it takes strong reads, and only the stream's head decided. | The role record must name the cluster too, unless the stream is ahead of it. | `FormerActiveScenarioTest` |
| 8201102, near `4cc225c` | Restored disks lost writes without a report, and reused their receipts. | The replicas took the Standby's report as their confirmation, but had no leader until it was discarded. | A discard after a report of later records counts like one before it. | `DiscardedWitnessScenarioTest#discardAfterAReport*` |
| 8100771, `86f0118` | One clock moved the agreed time by over 5 s. | Without the other site, every backward step of under 5 s was followed, so they added up. | The role store bounds their sum. Without it, no step above 0.5 s is followed. | `ClockSourceScenarioTest#smallBackwardSteps*` |
| 9005077, `bda825a` | A partition of the Standby stayed unreadable. | Its leader was damaged, and the only intact voter was on a draining server. A leadership moved only within the placement. | A damaged leader passes it to any intact voter. | `DamageScenarioTest#damagedLeaderIsRepaired*` |
| 9013501, `bda825a` | A replay ended with a `NullPointerException`. | A new epoch replaced a skip, which is never hedged, with a read of the cursor, while the skip was in flight. Its response then recorded the latency of a hedgeable attempt. | Only an attempt that has started a hedge delay has a latency. | `HedgingTest#requestThatANewView*` |
| 9014067, `bda825a` | A final report claimed an exact end, and its cut covered an erased write. | Restored disks had lost their witness to a discard. A failover came before the report, and only an owner suspended its stream for that. So the seal took the erased write's position. | An Offline cluster suspends it too. | `DiscardedWitnessScenarioTest#promotionOfTheDiscarded*` |
| 9210986, `f22f283` | Restored disks lost writes without a report, and reused their positions. | During their wait, `recover` emptied the Standby's partition, whose report then confirmed them. Only a discard counted as the loss of the witness. | An empty stream of a recovered group counts too. | `DiscardedWitnessScenarioTest#recoveryThatEmpties*` |
| 9211732, `f22f283` | Two replicas differed at a checkpoint. | A replica that a recovery had replaced still served an old checkpoint, at a position that the new group had used again. | A replica that has left its group serves none. | `RecoveryScenarioTest#replacedReplicaServes*` |
| 9400137, `6ab47c3` | A backup gained no restore point. | A table was created while the time was 11 minutes ahead. Base copies took the catalog's time, so they served only the future. | They ignore a catalog time from the future. | `BackupScenarioTest#timeInTheFuture*` |
| 9402452, `6ab47c3` | A change feed skipped changes without an error. | A cursor that had read no record had no checksum. A recovery emptied the stream, which grew past the position again. | The first cursor has a checksum. One of a `copy` still gets it only with its first record. | `ChangeFeedScenarioTest#firstCursor*` |
| 9401819, `6ab47c3` | All three replicas had damaged rows. | A wrong fault: it did not see its own damage in rows without a checkpoint, and so damaged the last intact copy. | It asks the running server too. | |
| 9604593, `7dc9cba` | A backup had no restorable time in one partition. | Not the backup. The Standby's clocks were 83 s slow, and it had started on empty disks without the Active. [Each cluster kept a provisional time of its own](agreed-clock.md#two-provisional-times), so the Standby took the stream for one from the future, and began no chain after the gap. | Such a time is chosen again. | `ClockStartScenarioTest#standbyWithSlowClocks*` |
| 12005006, `da08f1f` | A partition with one damaged log reported a possible loss. | A new wait for the Standby was stored for all of a server's partitions, and made exact only 200 ms later. A crash came in between, and the Standby had been discarded. | It is stored for its partition. Only from 128 new waits in those 200 ms does one entry cover all, because each rewrites the state. | `DiscardedWitnessScenarioTest#crashJustAfter*` |
| 14003899, `dbfb87f` | One wait caused two reports. | The same write had the pair's epoch, and not the wait's. A lagging replica heard of the wait after its report, and crashed. | It has the wait's epoch. | `DiscardedWitnessScenarioTest#replicaThatLags*` |
| 15003456, `42c3eb2` | **A strong read returned an old row,** and the streams forked. | Disks were copied between a loss report and its activation, and restored later. Their stream's epoch was still below that report's, so the report passed for the operator's consent to continue without the Standby. | Only a report after the wait's own epoch ends it. A discard during that wait also replaces a suspension that is reported already; that part was found by reading, and has no test. | `RepeatedRestoreScenarioTest#copyFromBetween*` |
| 15002878, `42c3eb2` | One restore caused two reports with the same cut. | The leader was paused between its suspension and [its new era](report-precedes-new-era.md). Its successor got the report, and it began the era when it resumed. | The successor begins the era. | `RepeatedRestoreScenarioTest#leaderThatIsPaused*` |
| 16009304, `39dbd75` | A consumer whose cursor had expired got `UNAVAILABLE` for ever. | Its cached leader had been drained, and had no replica. The cursor expires only if every server that is asked lacks the log. | The refusal of a server outside the placement counts too. | `ChangeFeedScenarioTest#cursorExpiresAlthough*` |
| 126, with all features | A recovery never ended. | Its empty seed was on a draining server, and the balancer moved it before the replica existed. A partition without joining servers counted as one that shrinks. | The placement of a partition under recovery stays. | `RecoveryScenarioTest#drainDoesNotMove*` |
| 1052, with all features | A backup never continued after a gap. | Wrong clocks moved the leadership every 10 s, and each one began the wait for the other cluster's leader again. | The server keeps the start of that wait. | `BackupScenarioTest#backupContinuesAfterAGap*` |
| 197 and 265, with all features | A consumer got `UNAVAILABLE` until the test ended. | Its cursor was far beyond a stream that `recover --allow-empty` had emptied, which looked like a replica that is behind. | A later record that still precedes the cursor gives `CONFLICT`. | `ChangeFeedScenarioTest#cursorBeyond*` |
| 8103001, `86f0118` | An export was erased at once. | [A new timer](erasure.md#loss-exports) took the time of a controller that had just started with a fast clock. | The timer is gone, and retirement needs a confirmed time. | `LossRetirementScenarioTest#controllerThatStarts*` |

Seeds 6103928, 6104994 and 6151551 of `39e52b9` had the symptom of 6200676. Only their logs were read, not their traces.

## Causes in the simulator

Each check was changed only as far as the cause requires.

| seed, commit | what the check had missed | change | test |
| --- | --- | --- | --- |
| 5006340, `37b9cfb` | A drained server stays a voter after it has left the placement, so its crash justifies a report. | `LossCauses` counts voters. | `DiscardedWitnessScenarioTest#crashOfAVoter*` |
| 6001225, `39e52b9` | A recovery during a failover can revive uncommitted entries. They fork the stream, and the final report has a lower cut. | After such a revival, `LossStatusCheck` lets NOT_LOST become MAY_BE_LOST, if the write has survived or was never acknowledged. | `RecoveryScenarioTest#recoveryDuringAFailoverThatRevives*` |
| 6200695, `79a8964` | A restore of several disks can revive such entries too. | `DurableLogs` compares the copies with the logs that they replace. Only an erased row may then be replaced. | `DeposedLeaderScenarioTest#restoredUncommitted*` |
| 6300405, `0d41dfe` | Rows that the Standby has got in a snapshot may leave the Active's log, like those that it has applied. | `LossCheck` uses the positions that the Standby has reported. | `ReleasedRowExportScenarioTest#rowsThatASnapshot*` |
| 6400822, near `cec78d5` | A replaced replica exports entries that were never committed, and a replay may write them. | `ReplayCheck` accepts the unverified rows that `LossCheck` accepts in an export. | `RecoveryExportScenarioTest#uncommittedWrite*` |
| 6400654, the same | A replica applies a committed row before its own fsync, so its intact disk may lack it after a power loss. | `IntactDiskCheck` compares with the durable log at each restart. | `RecoveryExportScenarioTest#survivorNeedNot*` |
| 6400451, the same | A recovery begins an epoch too, and the other partitions rightly acknowledge writes of the previous one. | `GatewayCheck` uses the epoch of the last failover. | none |
| 6403638, the same | A paused witness objected to an old disk after that had caught up, and the injector had then restored a second one. The product rightly waits for `recover`. | The simulated operator runs it, if a partition has lost two voters at once. | none |
| 6452595, the same | A fault of the role store can delay a server's record beyond its healing. A power loss then rightly leaves that log suspect. | `IntactMajorityCheck` first requires that every such mark is cleared. | none |
| 6200588, `79a8964` | A workload took a load's version from a client clock that was 25 minutes ahead. The product rightly holds that load while the time is unconfirmed. | The version is at most 30 s ahead. | `ClockStartScenarioTest#versionAheadOfAnUnconfirmedTime*` has the product's side |
| 8000088, `3f07856` | The simulated row store kept a row beyond its checkpoint, whose entry a damaged last batch then took. Only the store of an earlier release can do that, which is a known issue. | It keeps none on a disk whose last batch may be damaged. | `RecoveryExportScenarioTest#rowOfAnEarlierRelease*` shows the issue |
| 8000477, `3f07856` | A row that one recovery had kept unverified and a second one lost is in the first one's export. | `IntactDiskCheck` accepts it there. | none |
| 8100537, `86f0118` | A replayed delete is one version lower, and so equalled the lost delete before it. | `LossStatusCheck` accepts that pair. | none |
| 8503256, `4f47a36` | A recovery revived a write's first attempt and lost its second. The stored row has the same value and a lower version, so the lost one is rightly `missing`. | `LoadOrderWorkload` accepts that for a write that was applied with two versions, after a revival. | none |
| 955 and 676, `f309547` | The [costs of a stop without the role store](restart-without-role-store.md#what-it-costs). | Its next run may be superseded. The stop itself counted as a crash, until the product was fixed. | none |
| 9302667, `f22f283` | A write that is applied again after a failover gives the same row another tag, so a condition with the lost tag fails. | `UpdateHistory` accepts that refusal for the row of a write that was retried across a loss. | none |
| 9208874, `f22f283` | A probe opened a load with a clock that was 18 days ahead, and retried the refusal for a minute. | Beyond the servers' limit, it takes the true time. | none |
| 9206003, `f22f283` | A disk from a period that a cluster's restore had erased was restored too, and reported its entries. The group had fetched the same records from the Standby, which that replica cannot prove. | Such a report counts as one that covers surviving rows. | none |
| 9006272, `bda825a` | A load need not send again what the Standby has got in a snapshot. | `LossCheck` uses the reported positions there too. | none |
| 9008344, `bda825a` | A revived entry forks the stream, and the cut then covers rows of the side that is kept. A duplicate gets such a row's receipt. | `AcknowledgementCheck` accepts a duplicate up to the last kept position, after a revival. | none |
| 9404451, `6ab47c3` | A recovery revived entries that another leader had replaced, and `UnverifiedTails` moved the cut over them. A first attempt stopped the cut before such an entry, and failed 1 of 400 seeds, since the checks then take the seed's own row for lost. | The cut stays. A receipt after the last shared position (`Revival`) may be lost if the stored report covers it. | none |
| 9604226, `7dc9cba` | A seed applied such entries, and then installed the other cluster's snapshot before any new record. They were never in a stream. | `UnreportedLossCheck` omits exactly those rows, so it also fails a read that returns one. | none |
| 14000747, `dbfb87f` | A server whose address had been moved refused its start before it had a view, because the role store was down. The simulator expected that exit only with a view. | It accepts that one exception without a view, for the same servers. | none |
| 16002697, `39dbd75` | A recovery that empties the new Active lowers the cut of a failover's report that is not final. The check expected that only within the failover's epoch, and a restart had begun another. | `LossCheck` accepts a row below such a cut if the recovered cluster's own later report covers it. | none |
| 17000077, near `b3135b3` | Restored disks were found to be old only after a failover's report, when the simulated operator had stopped watching them. The product rightly waits for `recover`. | While a cluster is Offline, it watches until those servers are ready. | none |
| 408, near `4cc225c` | A witness whose address the operator has moved cannot be asked. | `RestoredDiskCheck` omits it. | none |

Later, the checks were narrowed again. An overruled entry must precede a restore, `LoadOrderWorkload` draws far-future versions while the time is confirmed, and the faults include block images that the record
convicts, `undrop`, and restarts without the role store. A block image that no record convicts is still only in `PowerLossScenarioTest`, because most checks cannot follow the loss that it may cause.

Three checks that second readers had found weaker are strict again. The simulated backup has a deadline, which exceeds the original 30 s only by one upload for each object that the stream fills.
`RowTimeline` fails a row without a committed record, unless the row precedes it. `ChangeProbe` sends a load time of over twice the skew limit once, and requires a refusal.

## Features in the random runs

Conditional writes ran only without accidents, and range deletes, the change feed and backups only in scenarios of their own. Now one seed in seven has an `UpdateWorkload`, with range deletes and a
consumer of its feed, and another has a `BackupWorkload`. `-Dbatondb.simulation.featureSeedDivisor=1` gives every seed both, which the table above calls "all features".

About 2,100 such seeds found three bugs, where 20,000 seeds without those features found three. A range delete needed no model of its own: it is an atomic delete of the rows in its range.
The checks skip a partition whose report covers surviving rows, like the others. They accept a cursor that has expired without asking whether the log budget explains it.

## Sweeps

Every sweep used seeds that no earlier one had. A count with a tilde is that of a sweep that was stopped. The machine was shared and saturated.

| commit | with all accidents | failed | without | failed |
| --- | --- | --- | --- | --- |
| `39e52b9` | 9,000 | 7 | ~4,500 | 1 |
| `79a8964` | ~3,500 | 3 | | |
| near `0d41dfe` | ~2,300 | 1 | | |
| near `cec78d5` | 5,000 | 8, four of them in the new `GatewayCheck` | ~3,000 | 1 |
| `a91b484` | 5,000 | 2 | | |
| `05c9653` | ~1,750 | 0 | ~2,400 | 0 |
| `3f07856` | 4,000 | 2 | | |
| `86f0118` | 4,000 | 3 | | |
| near `4cc225c` | 2,000 | 1 | | |
| near `6defe90` | 4,800, of which 800 had only disk and operator accidents | 1 | | |
| `4f47a36` | 2,000, and a part of the next 2,000 | 1 | | |
| `56145a1` | 3,000 | 0 | | |
| `bda825a` | 15,000 | 5 | 5,000 | 0 |
| `f22f283` | 12,000 | 4 | 3,000 | 1 |
| `6ab47c3` | 6,000 | 4 | 2,000 | 0 |
| `7dc9cba` | 6,000 | 2 | 2,000 | 0 |
| `44710f2` | ~2,600 | 0 | | |
| `da08f1f` | 5,000, and a part of the next 5,000 | 1 | | |
| near `e2839ce` | 400, with all features | 0 | | |
| `dbfb87f` | 5,000, and ~1,800 | 2 | | |
| `42c3eb2` | 5,000 | 2 | | |
| **`39dbd75`** | **10,000** | **2** | **10,000** | **0** |
| near `b3135b3` | ~1,900 | 1 | | |

**The goal of 20,000 passing seeds on one commit was not reached: 19,998 passed on `39dbd75`.** One failure was a wrong check, and the other a wrong error of the change feed. Both are fixed, and [another sweep](#the-last-sweep) followed.
The sweeps from `44710f2` on failed 8 of about 33,000 seeds with accidents, five of them in the product, and each passes with its fix. No seed without accidents failed in them.
Nearly every failure has a cause of its own, so more seeds will find more. Sixteen threads run 20,000 seeds in 22 minutes.

Seed 6104222 of `39e52b9` had the symptom of 6400822, and three seeds that of 6400451. They were not replayed.

**Next.**

- Sweep a commit that no longer changes, until 20,000 seeds pass. At 1 failure in 4,000 seeds with accidents, that takes several rounds of fixes.
- Four of the last five bugs of the product were in the repair after restored disks and the wait for the Standby. Sweep `ROLLBACK`, `DISK` and `BIT_FLIP` by themselves, and pause or kill a leader at each step of the repair.
- Two servers with wrong clocks pass a leadership back and forth every 10 s.

## The last sweep

On `82801a7`, with all of those fixes, **19,996 of 20,000 new seeds passed**: 10,000 from 21000000 with all accidents, and 10,000 from 22000000 without. They took 11 minutes on 32 cores. All four failures are open.

| seed | failure | what is known |
| --- | --- | --- |
| 22002312 | A second replay finds a row missing. | **A bug of the product.** A replay writes a lost row with its version less 1 (`LostKey.getSafeVersion`). A delete with exactly that version arrived after it, and won the tie, although the lost row had outranked it. The second replay restored the row. A fix needs a rule for that tie, and `ReplayCheck` must follow it. |
| 22001108 | A replayed row "was not lost, or can overwrite a newer row". | A replay ran while the link was sending the same row again. Both wrote the same value with the same version, so the key was right. It may be a wrong check. |
| 21000890 | A rejoin does not end within 30 s. | `status` has `APPLY_STALLED` for a leader of the Active. Not diagnosed. |
| 21007565 | The backup does not pass the expected time. | Not diagnosed. |

## The simulator's speed

A seed with accidents takes 1.5 s of CPU time once the JVM is warm (6,000 seeds, ParallelGC, on a shared and saturated machine). The guess was that a few hot spots would give a factor of two. The profile is flat instead: no method has
over 6%, JSON has 14% in all, the event queue 7%, and the rest is the product's own ticks and messages. Garbage collection takes about 6%.

The JIT compiler matters more for short runs: C2 works for 140 s on the first 60 seeds. Compiling with C1 alone did not help, since those seeds then took 333 s of CPU time, against 351 s with a profiler attached.
So nothing was changed, and many seeds belong in one JVM.
