# `createTable` failed with `CONFLICT` after it had created the table

**Found by** an independent tester (a model) that followed other testers' leads.

**How it showed.** The response was lost, another user added a column, and the retry found the table "with another schema".

**Cause.** The server could not recognize a retry.

**Fix.** It recognizes the change's id and reports success; [late-admin-request](late-admin-request.md) has the design and its cost.

**Test.** `LateRequestScenarioTest.retryOfAnAppliedChangeSucceedsAfterAnotherCallersChange`.
