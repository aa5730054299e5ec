# A half-close dropped the last pipelined response

**Found by.** An independent tester (a model) of the clients.

**Symptom.** Three pipelined writes and `shutdown(SHUT_WR)` saved three rows, and got two responses.

**Cause.** Reading was resumed after the end of the input, at which Netty's epoll transport closes the socket. The existing test used an embedded
channel, which does not.

**Fix.** `HttpConnection` leaves `autoRead` alone once the input has ended, and the decoder defers that event until the last response is written.

**Cost.** None.

**Test.** `HttpConnectionTest.readingIsNotResumedAfterTheEndOfTheInput`.
