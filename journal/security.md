# TLS and permissions

## Problem

Anybody who could reach a port could change roles, drop a table or send Raft messages. The fix had to cover five kinds of
port, two of them ZooKeeper's quorum protocol, work without the role store, and stay off the owner thread.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| identity | client certificates | Tokens or passwords need a user table that is replicated and available when the role store is not. ZooKeeper's quorum needs certificates anyway. |
| where permissions are | URI names in the certificate, each with a pair's name | A bare `server` permission was the first idea. Under one authority, a third cluster's server could then have joined the pair's Raft groups. `OU` attributes hold 64 characters, and a name may have 128. |
| which pair a server belongs to | its own certificate, compared with the role record later | The role record is not known when the first connection arrives. |
| HTTP | a check by method and path before the body is read | A gateway connection per caller would need the caller's key. A check in the route runs after 16 MiB have been buffered. |
| reload | read three files each second | A watch service needs a thread and an owner to close it, and events for a directory that is replaced through a link are easy to miss. |
| ZooKeeper | our `SSLContext` through its supplier properties | Its own key stores accept every certificate of the authority on the quorum port, so an application could have become a follower and read everything. The price is one static field. |

## Measurements

A throwaway echo server on `NettyRuntime` with 2 I/O loops, and 4,000 connections with one 200-byte `WriteRequest` in flight
each, in one JVM. Thread CPU time over 3 s after 6 s of warm-up; three alternated runs. The 32-vCPU machine had a load average
of 57 to 130, so only CPU times mean anything. The connection figures include a cold JIT.

| | I/O loops µs/request | owner µs/request | I/O loops µs/connection | handshake pool µs/connection | owner µs/connection |
| --- | --- | --- | --- | --- | --- |
| plaintext | 21.0, 21.2, 20.2 | 0.8-1.1 | 185-220 | | 21-35 |
| BoringSSL | 35.2, 33.5, 30.1 | 0.9-1.5 | 689-758 | 1,130-1,292 | 7-8 |
| JDK | 33.4, 38.9, 37.0 | 1.0-1.2 | 828-919 | 4,498-4,623 | 18-29 |

The handshake pool served both ends, so its column is an upper bound for a server.

- **Wrong guess: TLS would cost 2 or 3 µs.** It costs 10 to 14, although the cipher needs less than 1 µs for 300 bytes.
  Where the rest goes was not profiled; JNI calls and cache misses over 4,000 engines are the suspects. Extrapolated to 70,000
  requests/s that is 0.7 to 1.0 cores, so the default is one I/O loop per three cores with TLS, not per four.
- **BoringSSL gains little per request, and a factor of 2.8 per handshake.** In the worst JDK run, 647 of the 4,000
  connections failed, in a burst that took 16.5 s against a handshake timeout of 10 s. With BoringSSL none did.
- **4,000 handshakes cost the owner 30 ms in all**, so they cannot cause an election by themselves.

## What failed

- `PrefaceHandler` passed the bytes that follow the preface to the head of the pipeline. With TLS there, they were
  decrypted twice, and every connection ended with a `protocol_version` alert that pointed at the configuration.
- The first refusal test took "closed without an alert" for acceptance, and reported that an expired certificate had been
  accepted. Netty verifies on another thread, and the test's own end of stream can close the socket first. The test now
  sends a request and expects an answer.
- ZooKeeper 3.9 throws a `NullPointerException` in a listener for each failed handshake while it has no quorum.
  `role-store` turns that logger down.

## Old load records

Each new role store session read every load record again, ahead of the lease renewals behind it. A complete or cancelled
record never changes, so the core marks it final and later sessions skip it. Deleting it instead would let its id be used
again with another row version. A starting server still reads each once, and each session lists their names.
