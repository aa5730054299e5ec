# Unread catalogs exhausted direct memory

**Found by.** An independent tester (a model) of the clients.

**Symptom.** Seven connections that sent 1,500 `Subscribe` frames each, and read nothing, ended a server with a heap of 384 MiB.

**Cause.** Each answer was encoded at once, and only pages had a budget for all connections. `GetCatalog`, `GetStatus`, `GetLossReport` and refusals
had the same defect.

**Fix.** The transport bounds all of them. `ResponseQueue` encodes a client's messages only as fast as the kernel takes them, so a waiting catalog
costs a reference. What waits counts in a `BufferBudget` of a quarter of the heap, beyond which the clients that have not read for longest are closed.

**Rejected.** Refusing a repeated `Subscribe`: clients repeat it to fetch a topology, and one catalog for each of 12,000 connections is too much as
well. Refusing a status under overload: a failover needs it.

**Cost.** A client that stops reading can be disconnected before its queue has 128 MiB. It reconnects and retries.

**Test.** `ClientMemoryTest.unreadResponsesBeyondTheBudgetCloseConnectionsAndAReaderGetsAllOfItsOwn`.
