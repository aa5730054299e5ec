# Tests that failed on an overloaded machine

**Found by:** developers and testers (models) who ran them at a load average of 130 to 380 on 32 cores. None was reproduced; the causes are from reading.

| test | cause | change |
| --- | --- | --- |
| `StatusCommandTest` | It waited for a status with one problem, and then asserted on two further evaluations. A starved server was unreachable in one of them. | It waits for one output that has all the same texts. |
| `ApiTest#sequenceWithOtherContent*` | The gateway sent a slow reservation again. The second attempt got `CONFLICT`, and the first had no known outcome, so the answer was 503 with the advice to retry. | The test retries after a 503, as a producer must, and still requires the 409. |
| `MemoryBoundsTest#clientsThatDoNotRead*` | It fails only if the server reads next to none of 1,600 pages while another client writes and reads 96 MiB through the same cluster. | None. |
| `SwitchoverProcessTest#laggingStandby*` | Late heartbeats, which `SaturatedLinkScenarioTest` and `IsolatedServerScenarioTest` now cover. | None. |
| `LimitsTest#arraysAndPages*`, `MemoryBoundsTest#manyConnections*` | Unknown, since no log was kept. Both have timeouts on real time. | None. |
