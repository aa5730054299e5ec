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
