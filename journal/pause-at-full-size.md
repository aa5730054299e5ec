# The pause at full size

**Problem.** At 40 + 40 servers every phase of the pause was far above [its limit](full-size-gateways.md), and the report named only the slowest server of each. Each server now logs its own steps (`PauseTrace`).
All times are in ms. Each column is one run of seven to ten switchovers at the full load, on different hosts, with the median of the switchovers.

| step, from a server's own receipt of the record | limit | `0dd7c384`: median server; 90% | `e1ca57f3` | `f3095470`, with a wider warm-up |
| --- | --- | --- | --- | --- |
| the fence's record is saved | 1 | 2; 8 | 1; 4 | 1; 5 |
| the fence is committed in all its partitions | 3 | 26; 53 | 20; 28 | 14; 20 |
| the target has applied them | 38 | 83; 118 | 68; 87 | 62; 72 |
| the promotion is sent | 40 | 187 | 120 | 106 |
| it arrives | 110 | 316 | 222 | 206 |
| from then: the first acknowledgement | 3 | 30 | 24 | 21 |
| the whole backlog is answered | 15 | 131 | 51 | 56 |
| the longest write of the median client machine | 149 | 742 | 445 | 414 |
| the longest of all: median; worst. The target is 400; 750. | 149 | 904; 1,419 | 566; 1,070 | 482; 575 |
| from the request to the command's end | 400 | 7,600 | 4,300 | 2,600 |

The later runs also have cheaper owner threads and gateways, so the table does not isolate the changes below. The first has only 31 of the 40 client machines.

## Causes

| cause | how it showed | change | its own gain |
| --- | --- | --- | --- |
| Nearly every round of markers lost one to a moving leadership, and ran into its timeout of 1 s. | No prediction in any switchover, and always 4 s until the fence. | A round ends when all servers have responded, with 15 of 16 markers. The margin doubles, and applies to the last three rounds. | Nine predictions in nine; they were 3 to 110 ms off. |
| The promotion was merged with the "unknown fields" of what it replaced: the role record's derived properties, and the whole request. | Jackson's tree classes loaded for 35 ms inside the first pause, on all three controllers. | The test is a round trip, and the result is not merged. | The commit took 100 to 176 ms in the first three switchovers, and 60 to 98 once the result was no longer merged. With both halves, the slice's first commit takes 81, like the later ones. |
| A starved server kept one or two leaderships, for want of a perfect successor. | The slowest drain was on servers with one partition and a save of 20 to 45 ms. | The rounds of markers move them on three late ticks, to any replica that is twice as punctual. At first the whole catch-up did, in which the work on a long lag makes ticks late too. | Together with the next row, the slowest drain fell from 155 to 105. |
| A leader of the target that is elected just before the fence gets the stream a round trip later. | Drains of 170 to 214 ms. | The last round of markers opens the `PauseWindow` in both clusters. | |
| The held writes were examined once when the promotion arrived, in vain, and again when it was saved. | 4% of the owner's samples in the 200 ms after it. | The first pass is skipped. | About 4 ms, from the profile. |
| Up to five slices, each with a commit's fixed cost in 26 partitions. The first ones held duplicates that nobody awaited. | The backlog ended 100 ms after its first acknowledgement. | The oldest third, and then the rest. | One slice and two, in turns within one run: 41, 36, 64, 60 against 42, 38, 72. No difference, so two stay, for the oldest writes. |
| The window ended 150 ms after the promotion, so polls and returning leaderships met the slower servers' backlog. | By reading. | 300 ms. | Not measured. |

## Designs that lost

| design | why |
| --- | --- |
| Take the saves of the role record out of the pause, by a record that is saved before it takes effect | **A wrong guess.** They were the main suspects, and take 2 ms on the median server. |
| Replicate the held writes during the pause, as entries that take effect only with the promotion | It saves one commit, about 25 ms of 445. A rollback must then void committed entries, in every index from log to stream. |
| Validate the held writes on arrival | 2 ms of the first slice, from the profile. |
| Ship the fence before the old Active has committed it | It saves 15 ms. A successor with an old role record could commit writes at its position. |
| Promote once the target's leaders have *received* the fence | It saves 15 ms, and makes a completed switchover depend on the old Active's disks. |
| Hand each partition over by itself, without the role store | The pause would be 75 ms without a barrier. But a drain that cannot finish could no longer roll back, and both clusters would take writes at once. |
| Initialize all classes at the start, instead of the scratch pair | The deoptimizations in a first switchover come from lambdas that have never been linked, and a write path that has never run is not compiled at all. |

## With an ordered backlog, early collections and a quiet role store

[The backlog's order](backlog-order.md), [the collections](collections-in-a-pause.md) and [the role store](role-store-commit.md) each have their own measurement. These runs also have
cheaper clients and gateways, and **different hosts**. Each cell has the median server, the 90th percentile and the last, as medians over the switchovers.

| step, from a server's own receipt of the record | limit | `f3095470` | `bda825a6` | `e86c30f2` |
| --- | --- | --- | --- | --- |
| cores withheld from an east server: median; 90% | | 0.17; 0.59 | 0.99; 1.90 | 0.42; 2.03 |
| switchovers | | 10 | 10 | 16 |
| the fence is committed | 3 | 14; 20; 30 | 24; 35; 55 | 14; 25; 45 |
| the target has applied it | 38 | 62; 72; 98 | 86; 112; 141 | 64; 83; 112 |
| the promotion is sent | 40 | 106 | 156 | 121 |
| it arrives at the target | 110 | 206; 208; 212 | 246; 254; 258 | 216; 222; 231 |
| from then: the first slice is applied | 3 | 40; 56; 64 | 64; 91; 112 | **24**; 44; 84 |
| each client machine's longest write | 149 | 414; 460; 482 | 610; 668; 795 | 445; 471; 542 |
| from the request to the command's end | 400 | 2,600 | 5,800 | 3,900 |

The median client machine waited 435 in the first switchover of the last run, so **the first is no longer the worst**. It was 780 in the run before.

## What stands in the way

1. **The slowest server of each step.** The median one has drained after 64 ms and the last after 112, and the first slice takes 24 and 84. Together that is 110 ms. They were mostly starved servers.
2. **Some are starved only under load.** One server of the target had no late ticks as a Standby, kept its leaderships, and began to shed them 0.6 s after two promotions. The kernel's steal counter may show that earlier, and was not tried.
3. **Three Raft commits in sequence**, of 12 to 24 ms each on these machines, where a packet within a site needs 2 to 10.
4. **The way to the leader before the fence, and back after the promotion:** about 150 ms of the median client machine's 445, of which 35 are distance.
5. **A transfer costs a remote client a round trip,** because the old leader refuses the writes that it has held. It could forward them through `Relay`. On the slice, such a transfer was the longest wait of several switchovers.

**The scratch pair stays.** After it, a server loads at most five small classes in its first pause, and discards no compiled method. In that pause, 9% of the owner's samples are in unoptimized code, and 3% in later ones, with no method above two samples.
Nothing simpler runs the append and the response of a write on a Standby.

## One failed server

One of the Active's 40 servers in the last run, once each. Times are from the signal.

| fault | target | suspected | successors elected | longest write |
| --- | --- | --- | --- | --- |
| killed | 250 | 128, by the closed socket | 146 to 198 | 307 |
| paused | 400 | 132 to 237 | 178 to 287 | 413 |
| stopped gracefully | 100 | | | 179, where the ordinary p99 is 120 |

The kernel closes a killed process's sockets only after it has freed the memory, and the repeated write then needs an ordinary write's 60 to 120 ms. A shorter timeout would turn more stalls into takeovers.
A helper process that watches a robust futex would learn of the death before the memory is freed, and was not built.

## On one machine

With the ordered backlog, the slice has a median of 191 to 193 ms and a worst wait of 210 to 226, in [three runs](earlier-performance.md#the-slice-on-one-machine), so it meets both targets. The rest of this section is from before.

The slice with ten switchovers, in three alternating pairs of runs with 30 s of warm-up. The host withheld 80 to 600 s of CPU time per run.

| longest wait of a write, ms | `3f078564` | `45d562ae` | target |
| --- | --- | --- | --- |
| median | 222, 263, 242 | 218, 248, 242 | 200 |
| worst, always the first | 286, 360, 343 | 334, 309, 413 | 250 |

**These runs show no gain, and both targets are missed.** Three servers have no lost markers or leftover leaderships. Only the role store's commit fell in every pair, by 3 to 5 ms. One earlier run
on a quiet host, with 40 s of warm-up and no run of the old code beside it, had 216 and 270.

- **From 40 s of lag**, in one run of `TLS=1 HEADROOM=150 benchmarks/main-job lag 23 --duration 105s`: a longest wait of 268 ms, and the end 47 s after the heal. The targets are 300 ms and 60 s.

**Two of eight servers starved**, with `benchmarks/starved-servers --duration-seconds 70 --switchover-every 7s`, in three alternating pairs. No write failed or was lost. The p99 includes the switchovers.

| run | `3f078564`: the host's steal, s; longest wait: median, worst; p99; elections | `0a0b7d6e` |
| --- | --- | --- |
| 1 | 2,740; 36,034, 69,234; 71,959; 899 | 561; 20,110, 23,453; 19,825; 2,874 |
| 2 | 84; 1,690, 8,000; 7,115; 1,318 | 1.5; 389, 623; 297; 762 |
| 3 | 0.9; 653, 1,217; 443; 1,307 | 1.1; 461, 533; 297; 823 |

Only the third pair is comparable. The targets of 350 and 500 are missed. Waits of seconds were the generator's, and came only with steal, as in two earlier runs.
