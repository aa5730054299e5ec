# The cost of a request on a socket

## Problem

An Active server has 4,000 TLS connections with about four requests a second each, so no read or write carries two. In the
slice, its three I/O loops used 0.61 to 0.76 cores for 16,500 requests/s: about 41 µs per request, and a third of the CPU per
row. In a profile, 40% of that was system calls, 22% TLS (13% inside BoringSSL), 9% the frame codec, and 2% LZ4.

## Measurements

`EchoControl` on loopback: 4,000 connections, 16,500 requests/s, three I/O loops. The CPU time of the event loops over 8 s,
after 20 s of warm-up; three runs in rotating order. The machine had a load average of 30 to 200, so latencies are rough.
Each variant applies to both ends, except for the loop count.

| variant | server µs/request | client µs/request | p50 ms |
| --- | --- | --- | --- |
| no TLS | 36.7, 32.5, 30.9 | 29.3, 26.8, 25.0 | 4.6-4.9 |
| **epoll, BoringSSL (the default)** | 47.3, 49.8, 48.2 | 39.9, 41.8, 42.4 | 4.7-6.1 |
| the TLS of JDK 25 | 49.0, 50.6; one run did not finish | 39.8, 41.1 | 5.0-5.2 |
| io_uring | 40.7, 50.8, 45.2 | 34.0, 43.6, 38.8 | 6.3-7.9 |
| io_uring, multishot receive into a buffer ring | 50.2, 46.1, 50.7 | 41.5, 39.8, 42.0 | 5.8-15.3 |
| Netty's pooled allocator | 47.3, 50.7, 44.9 | 44.7, 44.9, 39.5 | 5.9-7.2 |
| fixed receive buffers of 16 KiB | 48.0, 49.4, 47.0 | 40.5, 44.1, 42.1 | 4.7-5.6 |
| a poll cycle of 2 ms | 45.3, 43.9, 46.4 | 38.5, 39.4, 39.2 | 8.2-9.3 |
| one I/O loop | 37.3, 36.6, 38.7 | 37.2, 37.3, 40.2 | 6.0-6.3 |

Without TLS, the kernel took 19 to 24 µs. TLS adds about 15 with either engine. That is a floor near 35 µs for one
request per packet, so only fewer, busier connections could halve the cost.

- **io_uring lost.** In one run of the slice, the I/O loops used 0.67 to 0.70 cores, within epoll's range on the same machines.
  It saves the entries into the kernel, and the time is in TCP.
- **One loop** saves 11 µs here. In one run of the slice, which lacked a quarter of its clients, it cost 36 to 45 µs per
  request, so the gain did not show. It would also saturate before twice the slice's load.
- **A longer cycle** costs 3 ms for 3 µs.
- **BoringSSL stays for its handshakes:** 0.30 to 0.42 ms in the server's handshake pool, against 1.9 to 2.3 ms.

The variants are in the commit "Try io_uring, fixed receive buffers and a longer poll cycle". Idle connections were not measured
by themselves. A Standby's I/O loops use 0.06 cores for 4,000 of them and the whole stream.

## Retransmissions

A connection with one packet in flight gets no duplicate acknowledgements, and each timeout doubles the next one. Sockets now set
`TCP_THIN_LINEAR_TIMEOUTS`, and `TCP_RTO_MAX_MS` of one second where the kernel has it. By calculation, five timeouts in a row
take 1 s instead of 6.2 s; that was not measured. The minimum timeout stays at 200 ms, because most retransmissions
to a starved server are already spurious. Slow start after idle has no socket option.
