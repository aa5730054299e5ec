# Gateways at full size

**The question.** Do gateways bring 40 + 40 servers under 35,000 packets/s each at the full load, and what limits a write and a switchover
once they do? One machine cannot answer it: the packet limit, the starved hosts and the slowest of 80 servers exist only on separate machines.

**The second question.** With the generator's cost cut, shorter batch intervals and the new row store, what are the waits at the full load and at
twice that, and what do scattered replicas cost beside the ring?
