# A deposed leader's export displaced an acknowledged write

**Found by** an independent tester (a model) of `recover` and its export, on real processes.

**How it showed.** The tester's script returns a former leader last, with uncommitted writes of a key that its successor had acknowledged. The fix was made from reading that script.

**The cause.** An export assumed one stream: the last row at a position replaced the others, and a key's highest position won. Replaced replicas can have different streams.

**The fix.** In the export table, the mutation with the later version stays. In the report of a repair, a key's highest version wins.

**What it costs.** After a time repair inside such a lost tail, a key's earlier write can win. An uncommitted write with the highest version wins too; its outcome was unknown.

**Test.** `DeposedLeaderRowTest`.
