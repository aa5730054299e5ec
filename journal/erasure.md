# How soon a deleted value leaves the disks

A deleted value stayed in recycled log segments without a bound. Reading the code showed three more places: the active segment of a quiet server,
the last 31 entries of an idle partition, which were moved to the end of the log instead of being truncated, and the unused blocks of a file that is recycled again and again.

| option | result |
| --- | --- |
| Delete or zero-fill every freed segment | Not built. It doubles the bytes that the log writes. |
| Zero-fill a recycled file once its oldest contents are a period old | Chosen. It is one more write of each file in 7.5 days (computed). |

The default of 30 days makes a period longer than the tombstones' grace of 7 days, so erasure shortens no outage that the log and the tombstones used to bridge together.
An Offline cluster truncates nothing by age, because its log may have the only copy of lost rows.

`ErasureTest` sets 20 s. It first requires that its search finds the values in the logs and row files, because compression would hide any but random ones.

## Not done: loss exports

An export is the only copy of acknowledged writes, and may be written months after its failover, so I did not delete it on a timer.
Retiring a report also changes what `isLost` answers, and links rely on the latest loss epoch. A bound needs the export's removal to be separate from the report's retirement.
