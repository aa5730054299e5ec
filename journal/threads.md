# Threads and sockets

## Problem

One owner thread runs a server's whole state machine. A server must take 70,000 single-row requests/s from 4,000
connections that cannot batch. An earlier throwaway server showed that one request costs 16-25 µs with epoll, 12-20
of them in the kernel (io_uring: 17-26, so it was not pursued), and that waking a thread costs 25-32 µs on this
machine. At 70,000/s the sockets alone need 1.1 to 1.8 cores, so they cannot share the owner's.

## Options and measurements

A throwaway echo server on `NettyRuntime`, without the core: 4,000 connections, 200-byte `WriteRequest`s offered at
70,000/s by another process, and 300 probes/s on a RAFT connection. Windows of 3 s after 3.5 s of warm-up, variants
alternated. The 32-vCPU machine was shared, with a load average of 17 to 34, so latencies are noisy. CPU is per
request.

| variant | served/s | owner µs | I/O loops µs | client p99 ms | RAFT p50 ms | RAFT p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| all on the owner, 4 runs | 38,000-61,000 | 16-25 | | 2,000-3,200 | 11-20 | 26-188 |
| 2 I/O loops, batches, 4 runs | 70,000 | 2.1-2.9 | 24-26 | 33-94 | 0.2-0.3 | 1.6-14 |
| 2 I/O loops, a task per message, 3 runs | backlog, see below | 2.5-2.9 | 20-23 | 2,100-2,700 | 0.2-0.4 | 3.7-4.6 |
| 4 I/O loops, batches, 4 runs | 70,000 | 3.6-6.6 | 25-32 | 5-106 | 0.2 | 1.2-14 |
| 4 I/O loops, a task per message, 3 runs | 70,000 | 4.6-5.9 | 29-34 | 14-42 | 0.2-0.3 | 4.4-6.7 |

- **I/O loops are the gain.** They take the owner from 16-25 µs to 2-7 µs per request, and keep Raft's round trip
  at 0.2 ms while the clients' sockets are near saturation.
- **Wrong guess: batching the hand-off would save much CPU.** With four loops it saved 1.4 to 2.5 µs of about 30 on
  the I/O side in three alternated pairs, and nothing clear on the owner. Netty already skips the wake-up of a loop
  that is awake. With two loops, the variant without batches was still working off a backlog from its warm-up in
  all three runs (83,000-91,000/s served), so its CPU figures are those of a saturated loop and are not comparable.
  Why it fell behind was not investigated. Batches stay mainly because they give the inbox its bound.
- **More loops than needed cost CPU.** Each one sleeps and wakes more often, and so does the owner.

## Decision

RAFT and CONTROL sockets stay on the owner: they are few, their messages are already batches, and a hand-off would
add two wake-ups to every commit. CLIENT and STREAM sockets go to I/O loops. The lane is known only after the
preface, so every socket is accepted on an I/O loop and the few peer sockets then move.

The owner takes client messages from a bounded inbox for at most 1 ms per iteration. Netty runs tasks for up to 1 s
before it polls again, including tasks that queue themselves, so the next slice is a zero-delay timer, and the task
quantum is 2 ms.

The owner encodes RAFT, CONTROL and STREAM messages itself. The stream sender loops while `isWritable()` holds,
which needs each message's exact size at once. Compression still runs on the I/O loop.

## What failed

- A connection to a malformed address called its listener from inside `connect`. The first test of that contract
  caught it.
- A peer that sent RAFT frames and closed at once lost all of them: the end of the stream closed the socket while it
  was moving to the owner. The frame fuzz test found it; the socket now allows half-closure during the move.
  That fixed it on 32 cores only: on two, the end of the stream could arrive before reading was enabled again, and
  enabling it then failed in `epoll_ctl`.

## Limit that remains

With `ioThreads: 0`, the default below four cores, the owner reads all ready sockets before it runs a timer. Under
overload from 4,000 connections that delayed Raft by up to 188 ms at p99 (first row), still below an election timeout.
