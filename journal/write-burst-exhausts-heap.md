# A burst from thousands of clients exhausted the heap

**Found by.** An independent tester (a model) of overload.

**Symptom.** One `putAll` from each of 4,000 clients ended all servers of the Active, with heaps of 256 MiB. The inbox of 16 MiB held 322 MB.

**Cause.** A socket was paused only after its whole read had been decoded into the full inbox, and frames up to 64 KiB needed no reservation.

**Fix.** No frame of a client is decoded while the inbox is full. An incomplete frame over 1 KiB needs a reservation, from a budget of its own up to
64 KiB, so that it never waits for an upload. During a backlog, a socket reads only its reserved frame or 1 KiB, and a few undecoded bytes no longer
retain a large buffer. The inbox now peaks at 17 MB in the tester's run.

**Rejected.** Fewer connections per byte of heap, which would have broken a documented limit.

**Cost.** More system calls during a backlog, and a timer for each frame that spans reads. Neither was measured.

**Test.** `ClientMemoryTest.burstOfSmallFramesStaysWithinTheInboxAndLosesNothing`.
