# A long `timeFormat` blocked HTTP

**Found by:** An independent tester (a model) of the clients, as a lead.

**Symptom:** With the `load` permission, a pattern of 4,000 `[z]` blocked a server's HTTP for about 14 s. One of 15,000 `[` overflowed the
stack, and returned 500.

**Cause:** The pattern went to `DateTimeFormatter` unchecked. Each zone name in it builds its own tree of all names, and optional sections
nest by recursion.

**Fix:** A pattern has at most 256 characters and four zone names. A limit on the length alone would still have allowed 256 trees, as
`zvzv...`.

**Cost:** A longer pattern is refused.

**Test:** `MisreadInputTest.expensiveTimeFormatIsRefused`.
