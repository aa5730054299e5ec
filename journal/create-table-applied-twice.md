# A retried `createTable` brought a dropped table back

**Found by** an independent tester (a model) of the clients.

**How it showed.** One connection stalled, and the Java client sent `createTable` again elsewhere. After `dropTable`, the first attempt arrived and created the table.

**Cause, fix and cost** are those of [late-admin-request](late-admin-request.md).

**Test.** `LateRequestScenarioTest.droppedTableStaysDropped`.
