# Incomplete HTTP headers exhausted the heap

**Found by.** An independent tester (a model) of the clients.

**Symptom.** About 950 HTTPS connections without a certificate, each with 3,200 headers `a:b` and no final empty line, ended a server with a heap of
384 MiB.

**Cause.** Netty limits the bytes of the headers, but each costs about 130 bytes more in its map. That memory exists before the permission check, and
no budget counted it. The same held for trailers, for the decoder's line buffer, which never shrinks, and for the headers, path segments and
parameters of an executing request.

**Fix.** `RequestDecoder` estimates what it holds. A `BufferBudget` of an eighth of the heap bounds the sum over all connections, and beyond it closes
those whose last progress is the oldest. A complete head is reserved in `MemoryBudget`.

**Rejected.** A limit on the number of headers: 10,000 connections could still hold 32 KiB each. Refusing the newest connection: stalled callers would
keep everybody else out.

**Cost.** While the budget is full, a connection that holds over 2 KiB can be closed.

**Test.** `HttpConnectionTest.incompleteHeadersAndTrailersBeyondTheBudgetCloseTheOldestConnections`, `lineBufferOfAnIdleConnectionIsCounted` and
`executingRequestReservesItsDecodedHead`.
