# The way back, and a backup, at full size

1. Did `6f93a86a` double the switchover's wait in [the last run](full-size-shedding.md), or did the hosts? Half of the client machines run without it, in the same switchovers.
   What does the control reach on the same machines? Where do the role store's members spend a pause? What does a backup cost 80 servers, and how fast do they restore?
