# With TLS on, the warm-up listened in plaintext

**Found by:** The audit (by a model) of the threaded write path. It had been documented as a limit.

**Symptom:** For up to a minute, any local user could write to the scratch pair on two loopback ports, and so use the server's heap and
disk.

**Cause:** The scratch pair had runtimes of its own without TLS. The server's certificate need not name `127.0.0.1`.

**Fix:** The scratch pair uses the server's certificate. It still listens on loopback only, and `TransportSecurity.withExpectedHost`
verifies the server's registered host in place of the dialed one.

**Cost:** The warm-up also spends CPU on TLS, with about 130 handshakes; not measured.

**Test:** `WarmUpTlsTest`.
