# A link that caught up over a slow network was reported as stalled

**Found by:** an independent tester (a model) of the clients and links.

**How it showed:** At 16 Mbit/s, the status said for 37 s that the target had confirmed nothing, while the backlog fell.

**Cause:** The probe of the target's view, which an earlier fix had added, waits behind the batches on their connection. Its age alone
decided the timeout.

**Fix:** A confirmation of any batch of the link also counts as a response. Only the probe still shows that the view is current.

**Cost:** None.

**Test:** `LinkBacklogScenarioTest#catchUp*`.
