# The round's last runs at full size

Two sets of machines answer these questions:

1. At what load do the servers break, and what breaks first? Earlier generators ran out of cores at four times the load, so these have 8 and not 4. Is the latency normal 5 s after an overload? What does one server's slow disk cost?
2. What does the round's last code reach: in ten switchovers, in ten minutes of faults, and in five minutes at twice the load?
