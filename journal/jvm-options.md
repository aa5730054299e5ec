# A reserved heap by default

**Problem.** The published figures needed `-Xms`, `AlwaysPreTouch` and huge pages, which were only a recommendation. With the
defaults, a server of the slice shrank its heap to 52 MiB while idle, and then grew it in steps to 1 GiB under load. It collected 200 times in 220 s.

| option | result |
| --- | --- |
| huge pages alone | lost earlier: [pauses of 1.3 s](scale.md#open-at-40--40-servers) on virtual machines |
| pre-touch a part of the heap | not built: each later expansion would touch its pages inside a collection's pause |
| reserve the whole heap, with `InitialRAMPercentage=100` | chosen. The JVM limits that to the maximum, so it follows a user's `-Xmx`. |
| the same under `local up` | rejected: it would take 35% of a laptop's memory at once |

One pair of runs on the slice saved about 6 µs per row, but it also had the compiler's default trap limits, so the heap's own gain is
not known. The trap limits stay at 0, because the [first switchover](switchover-wait.md#at-the-peak) matters more than that CPU.
The price is the start: touching 8 GiB took about 5 s of CPU, on the collector's threads.

## The start no longer waits for the heap

After a [power loss](intact-majority.md#power-loss-on-separate-machines), servers took 3.5 to 4.5 s to listen, and one machine 6.8 s. The guess was class loading and the log's recovery.
It was `AlwaysPreTouch`. A virtual machine's untouched page needs a fault in the host too, and after a power loss every page is untouched.

Milliseconds from the launcher's start until the server listens, with 3 GiB of heap, three visible cores and an empty log, on a saturated machine. Each series alternates its variants.

| variant | series 1 | series 2 |
| --- | --- | --- |
| `AlwaysPreTouch` | 4,287, 4,156, 3,569 | 4,052, 1,623, 1,455 |
| no pre-touching, which brings back the faults under load | 1,446, 1,547, 1,447 | |
| that, and a class data archive | 705, 867, 696 | |
| **`madvise(MADV_POPULATE_WRITE)` on background threads** | | 2,206, 1,529, 1,571 |

The two fast runs of `AlwaysPreTouch` probably got pages that the previous run had just freed. With `HeapPopulator`, the whole heap was resident 8 s later in each run.
It was not measured with a real power loss. The class data archive would save another 0.7 s, but was not adopted: a JVM writes it at its exit, which would delay a rolling restart, and
a release's directory may be read-only. It needs a training run at installation.

## The start still waited

That conclusion was wrong for untouched memory, which is the case that matters. Each `madvise` holds the process's `mmap` lock while the host faults 2 MiB in, and a start makes thousands of
`mmap` and `mprotect` calls. With several threads calling without a pause, the start ended only when the whole heap was resident. It showed as a [restart](restart-storm.md#on-separate-machines) that took 10 to 14 s
to listen, after a run that had not touched its heap. One thread now pauses for three times as long as each call took.

| seconds until the server listens, with 8 GiB that the host had taken back; in turns, on four cores of a busy machine | |
| --- | --- |
| two threads without pauses | 15.0, 17.2, 15.1 |
| **one thread with pauses**; the heap is resident after 50 s | 3.1, 3.3, 2.4 |
| no populating | 2.7, 2.2, 2.4 |

Touching the pages with an atomic add would avoid the lock, but a mapping that has gone meanwhile would crash the process. It was not tried. The class data archive [now exists](restart-storm.md#changes).
