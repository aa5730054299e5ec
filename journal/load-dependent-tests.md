# Tests that failed on an overloaded machine

**Found by:** developers and testers (models) who ran them at a load average of 130 to 380 on 32 cores. None was reproduced; the causes are from reading.

| test | cause | change |
| --- | --- | --- |
| `StatusCommandTest` | It waited for a status with one problem, and then asserted on two further evaluations. A starved server was unreachable in one of them. | It waits for an output whose switchover can run, and requires the other texts in that one. |
| `ApiTest#sequenceWithOtherContent*` | The gateway sent a slow reservation again. The second attempt got `CONFLICT`, and the first had no known outcome, so the answer was 503 with the advice to retry. | The test retries a 503 that wraps the expected conflict, as a producer must, and still requires the 409. |
| `MemoryBoundsTest#clientsThatDoNotRead*` | It fails only if the server reads next to none of 1,600 pages while another client writes and reads 96 MiB through the same cluster. | None. |
| `SwitchoverProcessTest#laggingStandby*` | Late heartbeats, which `SaturatedLinkScenarioTest` and `IsolatedServerScenarioTest` now cover. | None. |
| `LimitsTest#arraysAndPages*` | No log was kept. Probably the gateway's timeout: it requires 200 for one request of 100,000 rows, and those not saved within 10 s fail. | None. |
| `MemoryBoundsTest#manyConnections*` | No log was kept. It needs responses to 600 requests of 1 MiB within 60 s. A server also closes a connection whose large frame stalls for 5 s while others wait, as a starved sender's can, and the test then never gets that response. | None. |
