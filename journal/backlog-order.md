# The order of the held writes

**Problem.** At full size, on good hosts, the median server of the target had applied its first slice of held writes 40 ms after the promotion, and the last one 64. The backlog ended after about 60 and 120.
The owner thread was the busiest thread in that time, with no single cause: admission, applying with its responses, and Raft's sockets had a sixth to a quarter each.
Only the oldest writes decide the longest wait, and [slices by arrival](switchover-wait.md#the-oldest-held-write) did not isolate them:

- Every gateway sends all its unanswered writes at once, so the first arrivals span 35 to 105 ms of ages.
- Most of those are duplicates that the old Active has answered meanwhile.
- The second slice followed at once, so the first one's appends and acknowledgements waited behind it on every server, gateway and client.

**Design.** A request already carries its remaining timeout. `HeldWrites` keeps its writes in the order of their deadlines, and a write never passes one of its own producer. Duplicates go to the end.
The slices have 12%, 38% and the rest, and start 0, 16 and 32 ms after the promotion. A slice waits for at most half of the time by which it is younger than the oldest write, so callers that all
stopped at the fence wait for none. With different timeouts, the short ones go first, and the others at most 32 ms later.

## Measurements

The slice on one quiet machine of 32 cores, in one run of 40 switchovers. The variants took turns, two switchovers each. Medians in ms, without the first switchover. Steps count from the fence.

| variant | longest wait | away from the clients; towards them | worst | promotion | first slice applied | backlog answered |
| --- | --- | --- | --- | --- | --- | --- |
| by arrival: a third, and the rest at once | 204 | 194; 220 | 239 | 124 | 146 | 156 |
| by deadline, three slices without a delay | 204 | 191; 206 | 224 | 124 | 142 | 156 |
| by deadline: a fifth, and the rest after 16 ms | 193 | 182; 202 | 210 | 124 | 136 | 156 |
| **by deadline, three slices 16 ms apart** | **194** | 188; 194 | 221 | 126 | 134 | 170 |

The order helps only towards the clients, where the duplicates are. The delay gains 10 ms in both directions. Two and three slices are equal here. Three stay, because their first is smaller.
The report's *activation* ends with the last slice, so it is now up to 32 ms longer, while the longest wait is shorter.

At full size, in runs on different machines and with other changes between them, the median server applied its first slice 24 ms after the promotion, from 40 on better hosts and 64 on worse ones. The last server needed 84, from 64 and 112.

**Wrong at first.** A backlog of a few dozen writes was delayed too, which gains nothing. `PauseScenarioTest` noticed, and the delay now starts at 48 writes in a partition.

## Designs that lost again

| design | why |
| --- | --- |
| Commit the held writes during the role store's round trip, and only acknowledge them at the promotion | The first slice now costs 8 ms on the slice, which is all that is left to gain there. Acknowledged rows would be outside the stream for one commit, and every snapshot, export, salvage and loss report would have to know that. |
| Admit and compress during the round trip, and propose at the promotion | The admission of a third took about 4 ms in the profile, so that of the first slice is estimated at 1.5. The later ones have slack. |
| An age in the request | It is exact with different timeouts too, for a change of the wire format and of every hop. |
| Let the target promote itself, with a vote that the old Active sends with the fence | It would save the role store's 70 ms. A rollback without the target must know whether the target has decided, so one round trip has to follow the drain, or the rollback has to wait for a lease. |
