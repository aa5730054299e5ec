# A time that no clock supported lasted, and stalled a load

**Found by:** the simulator, in seed 5005122 with all accidents, on commit 2e9c362f.

**How it showed:** A load made no progress for 30 s after all faults were healed. The agreed time of both clusters was 16 minutes
behind, so each chunk was refused with `UNAVAILABLE` as "more than 10 minutes ahead". The inbound link waited too.

**Cause:** All servers restarted while the role store's clock was 16 minutes behind. A server without replicas decided first. It had no
stream time, so it took the earlier of its two witnesses, and the others adopted that provisional time. The role store's clock was then
corrected, but one site's clocks stayed 17 s ahead. An unconfirmed time stepped only if the sites agreed, or if one site was unreachable,
so it lasted although all three witnesses contradicted it.

**Attempt, undone:** If both sites are over 5 s from an unconfirmed time, and the role store supports one of them, that site's time replaces it,
with the quality `ONE_SITE`.

**Its cost:** If the unconfirmed time is right and all three witnesses are wrong, two of them alike, the time now follows those two. It stays
unconfirmed, so nothing is reclaimed, but a time that is ahead hides rows that have expired by it.

**Why it was undone:** An independent tester (a model) of this fix showed that one site suffices, since the role store's clock is that of its leader. After an outage of 40 minutes,
a site that was 60 minutes behind replaced the time that the streams had set, and stalled a load. Replacing only forward would mend that case, but by the same
steps one fast site could then hide rows. A stall is the lesser harm.

**Fix:** An unconfirmed time that is behind both sites and the role store advances to the earliest of the three. It never moves back, and no site can move it without
the other. A cold start with the same witnesses would take at least that time, so the rule adds no risk. Seed 6104759 of commit 39e52b9 had shown the stall again.

**Test:** `ClockStartScenarioTest.timeOfACorrectedRoleStoreIsReplaced*`.

**Wrong guess:** Four recent changes of loads were suspected. The loader behaved correctly.

**Open:** The first choice is unchanged, so one slow role store clock still sets the time back until it is corrected or the sites
agree (`ClockStartScenarioTest.serverWithoutReplicasDoesNotSpread*`, expected to fail). The later witness is no better choice, because
a time that is ahead expires rows. Heartbeats would have to carry the stream time, which was not tried.
