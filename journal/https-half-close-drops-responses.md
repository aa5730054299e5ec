# With TLS, a half-close still dropped responses

**Found by:** An independent tester (a model) of the fixes to the clients.

**Symptom:** After pipelined writes and a `close_notify`, only the first was saved, and none was answered. After a FIN right behind the
handshake, none was saved.

**Cause:** Netty's TLS handler closes both directions when it decodes a `close_notify`, and discards its input at a FIN while a task of the
handshake runs. The earlier fix deferred the end of the input only above that handler.

**Fix:** `PausableSslHandler` decodes one record at a time, and none while a request executes or its response is written. It passes the FIN
on after the handshake and the last record. The type of a TLS 1.3 record is encrypted, so a handler in front could not have held back only
the alert.

**Cost:** HTTPS decodes and encodes one record per call of the engine; not measured.

**Test:** `TlsTest.halfClosedHttpConnectionGetsItsResponses`.
