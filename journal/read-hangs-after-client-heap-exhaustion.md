# A read never completed once the client's heap was full

**Found by:** an independent tester (a model) of the clients, as a lead.

**How it showed:** A client with 256 MiB made 1,500 `getAsync` calls for a row of 1 MB, and kept every future. 68 of them were still
incomplete 10 s after their deadline. With each result dropped, all 1,500 succeeded, so the client itself retains no rows.

**Cause:** The `OutOfMemoryError` came while a page was decoded. The request had ended and had no deadline any more, and only a
`BatonException` failed the page.

**Fix:** Any runtime exception fails the page, and a full heap fails it with `OVERLOADED`. The results belong to the application, so the
client cannot bound them. An `OutOfMemoryError` in another allocation on the event loop can still lose a call.

**Cost:** None.

**Test:** `PageReaderTest` fails without the fix.
