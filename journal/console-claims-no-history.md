# The console said "never" and "None" without evidence

**Found by:** An independent tester (a model), in a browser.

**Symptom:** It said "The roles have never changed", and "None" for loss reports, before it could know. At 390 px it showed "280 ms" as
"28".

**Cause:** The page draws nothing until an answer arrives, so the first guess, a placeholder in the page, was wrong. `/v1/history` and
`/v1/loss-reports` answered from the server's cached role record, which is old on a server that is cut off. A restored role store has no
history either. Tables scrolled inside their sections, with no visible scroll bar.

**Fix:** `/v1/history` and `baton history` first have the roles confirmed by the role store or a lease. So do `/v1/loss-reports` and `baton
loss-report` before they say that there is no report. An empty history reads "no record". Below 760 px, the cells of a row wrap, each under
its header.

**Cost:** Without that confirmation the answer is an error. A cut-off server still lists the reports that it knows, which may lack the
newest.

**Test:** `StatusCommandTest.verifyUnconfirmedRoles`, and `ConsoleTest` at 390 px.
