# A busy connection never got a newly granted permission

**Found by:** a model, by reading the fix of link-ignores-granted-permission.md.

**How it showed:** In a test with a fake server, a client that always had a request in flight kept its connection, and so the permissions of
its old certificate.

**Cause:** The redial after `FORBIDDEN` waited for a moment without requests.

**Fix:** It waits for that at most 30 s from the first refusal.

**Cost:** A busy client that keeps making forbidden calls loses a connection every 30 s. Its requests in flight are handled as after any
lost connection.

**Test:** `ClientCoreTest#busyConnectionThatLacksAPermissionIsReplaced`.
