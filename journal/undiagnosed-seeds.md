# Two simulator seeds that fail (open)

**Found by** the simulator, among 3,600 seeds outside the test suite's on commit `37b9cfb`. A later commit shifts the schedules, so check that one out to see them.
Neither has a fix or a test of its own, and the causes below are guesses from the logs.

| seed | failure | guess |
| --- | --- | --- |
| 5008228, with all accidents | After three failovers and a replay, a lost row of the first report is `missing`, although the Active has that very row. | `LossMarker` compares the versions before the values, and the stored version is below the key's safe version. A replay would then write the same value again. |
| 5006340, without accidents | `LossCauses` finds no cause for a report of a possible loss. No write is lost. | Two of three replicas crashed, and the Standby was discarded before they returned, which justifies a report. One of them had been drained, so the check no longer counts it. |

Of 6,000 such seeds on `2e9c362`, six had failed. They showed [a wrong end of a report](restored-disks-precede-an-activation.md), [a stalled load](unsupported-time-stalls-load.md), and
four [false reports after a discard](false-report-after-discard.md), of which 5006340 remains. So about one seed in 1,200 fails, and more seeds would find more.
