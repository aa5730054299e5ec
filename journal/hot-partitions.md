# Hot partitions, and the share of loads

## Leaders before replicas

At full size, the balancer copied 49 replicas at the peak, for keys that were hot for three minutes. A real replica has 29 GB, and
takes 8 minutes at the default snapshot rate.

An Active server uses about three times the CPU of a Standby server with the same replicas, so moving the leaderships gives most of the gain, and they now move after one
measurement of 30 s. Replicas move only after an hour in which every measurement was hot. The controller keeps that time in memory,
so a new controller starts the hour again, which errs towards not copying.

## A minimum share

Loads and links waited whenever the flushes were behind and applications wrote, so `ThrottleScenarioTest` saved none of their rows in 10 s.

| option | verdict |
| --- | --- |
| a fixed rate | It is too low for a large server, or overloads a small one. |
| a queue with weighted turns | The producers already queue and retry, so this would hold their rows twice. |
| credit for each admitted byte of applications | chosen: it follows the server's real throughput, and costs one addition per write |

Loads and links each earn a tenth, so neither starves the other. Rows that were admitted without contention leave no debt beyond their own batch.
Otherwise a load that had run fast for an hour would have no share for ten.
