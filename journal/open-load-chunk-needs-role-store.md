# An open load needed the role store on each new server

**Found by.** An independent tester (a model) of the loader and the links.

**Symptom.** Without the role store's quorum, a chunk got 503 after 30 s from every server that had not had one of that load.

**Cause.** The server read the load's record in a role store transaction, although it had a confirmed copy.

**Fix.** A chunk needs only the row version, which never changes, and the leaders refuse a load that has ended. So its `GetLoad` allows the server's
copy.

**Cost.** None.

**Test.** `LoadResumptionScenarioTest.openLoadContinuesOnAnyServerWithoutTheRoleStore`.
