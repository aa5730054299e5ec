# A link stayed stalled after its certificate got the permission

**Found by:** An independent tester (a model) of the clients and links.

**Symptom:** The source's certificates lacked `load` in the target. After they were issued again and reloaded, the link still reported the
old permissions, also after `pause` and `resume`.

**Cause:** A connection keeps the permissions of its handshake, and nothing ended it.

**Fix:** A connection that has received `FORBIDDEN` is dialed again once it is 5 s old and has no request in flight. This also holds for the
Java client.

**Cost:** A client that keeps making forbidden calls reconnects every 5 s, which delays its other calls.

**Test:** `ClientCoreTest.connectionThatLacksAPermissionIsReplaced`.
