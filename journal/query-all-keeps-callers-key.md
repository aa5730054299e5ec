# `queryAll` read its later pages with the caller's array

**Found by:** An independent tester (a model) of the clients and connectors.

**Symptom:** After the caller had reused a blob key's array, the second page failed with `INVALID_REQUEST`.

**Cause:** Each page copied the range anew, after `queryAll` had returned.

**Fix:** `queryAll` copies it once.

**Cost:** None.

**Test:** `ClientCases.queryAllCopiesItsKeyForAllPages`, in `ApiTest`.
