# Slow senders of large frames could time each other out for ever

**Found by:** two reviewers (models), by reading: one for clients, and one for replication. It was not shown on real processes.

**Cause:** While any socket waited for the frame budget, a frame had 5 s to arrive, whatever its size. If slow senders exceeded the budget
together, each was closed, retried, and became the reason to close the next.

**Fix:** A frame that is still arriving keeps its reservation, as long as such frames hold about half of the budget at most. These finish,
and others take their turn. The rest of the budget is still freed every 5 s.

**Rejected:** A timeout only for silence, or one that grows with the size: a few callers that send a byte a second would then block all
large requests.

**Cost:** Such callers can hold half of the budget, and slow honest senders are then closed as before. So is a frame that is as large as the
whole budget.

**Test:** `FrameGateTest#arrivingFrames*`.
