# Metrics and the console

## Problem

An operator needs latency, lag and rejections, but the owner thread has about 10 µs per request, and `baton-core` must
stay free of I/O so that the simulator can run it.

## Metrics

| option | verdict |
| --- | --- |
| Micrometer or Prometheus meters in the core | Not built. They are thread-safe, which one owner thread does not need, and would put the library into the simulator. |
| A decorator around `Connection` in the server | Not built. Matching responses to requests needs a map entry per request. |
| Plain counters in the closure that already sends each response | Chosen. The closure gains two fields and no further object. A scrape copies the counters on the owner thread; the Prometheus client's model and text writer run on a pool thread. |

Timing every request costs two clock reads. Timing a fixed 1 in N leaves a quiet server, or a rare kind of request, with
almost no samples. So each kind gets a stride from its request count in the previous second, and a sample is weighted by the
requests that it stands for. `RequestTrackerTest` counts 1,000 clock reads for 100,000 requests. The price: an outlier rarer than
about 1 in 500 per second shows only over longer windows. The effect on throughput was not measured, because the machine's load
varied by far more than the expected effect.

The library's `JvmMetrics` includes thread metrics that run deadlock detection, which needs a safepoint, on each scrape. Only
memory, buffers, GC and the process are registered.

An unknown lag is an absent series plus `baton_unknown_lag_partitions`. Zero would be a wrong answer, and NaN makes every
threshold comparison false without any signal.

The time until the log's budget runs out counts only growth, and ignores truncation. The net slope of a healthy log is a sawtooth
around zero, which says nothing until the Standby is already gone. The alert adds "the log is above half its budget".

A first scrape has 412 lines (25 KB) on a server that leads 6 partitions; 75 of them are rejection counters at zero. They stay,
because `rate()` misses the first burst of a series that did not exist before.

## Console

Four ES modules and a style sheet, with no build step. The plots are SVG from 65 lines of code, since a chart library would be
many times the size of the whole console. Throughput is the difference of stream positions between two statuses, so the
server stores no series and the status has no new field; it includes one heartbeat record per partition and second. The policy
`require-trusted-types-for 'script'` makes the browser refuse any `innerHTML` that a later change might add.

The browser test uses Selenium with Debian's Chromium and ChromeDriver. `chromium --dump-dom` needs no dependency, but cannot follow
one page through a drain, a failover and the loss of its server.
