# JSON field names were retained until the heap was exhausted

**Found by.** An independent tester (a model) of the clients.

**Symptom.** About 107 sequential requests with distinct unknown field names of 45,000 characters ended a server with a heap of 384 MiB.

**Cause.** A Jackson factory keeps the names that its parsers have seen, in a table that is bounded by entries and not by bytes. Load chunks and the
JSON messages of the binary port had the same defect.

**Fix.** Every factory comes from `Json.createFactoryBuilder`, which disables that table.

**Rejected.** A limit on the length of a name would fail a whole array or load for one unknown field.

**Cost.** A string is allocated for each parsed name. That was not measured.

**Test.** `JsonFormatTest.parsersRetainNoFieldName`.
