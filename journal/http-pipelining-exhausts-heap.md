# Pipelined HTTP requests exhausted the heap

**Found by.** An independent tester (a model) of the clients.

**Symptom.** 1,500 connections that each pipelined 1,000 valid writes ended a server with a heap of 384 MiB.

**Cause.** Reading stopped only after a whole socket read of 64 KiB had been decoded, so each connection held about 370 uncounted requests with their
header maps.

**Fix.** The decoder stops after each request. Outside a body, a socket reads 1 KiB at a time, so the rest waits in the kernel. Undecoded bytes count
in [the input budget](http-headers-exhaust-heap.md), because a TLS record or a half-close delivers more than that. The tester's 1,500,000 requests now
all get a response.

**Cost.** A request of over 1 KiB takes at least two reads. That was not measured.

**Test.** `HttpConnectionTest.pipelinedRequestsWaitUndecoded`.
