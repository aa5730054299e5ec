# An automatic failover ignored the writes before a failed start

**Found by** an independent tester (a model) that tried suspected bugs on real processes.

**How it showed.** West was cut off while east acknowledged writes for 35 s. Each east server then crashed, started, and died just after registering.
West returned and failed over with `--max-loss 10s`.

**Cause.** A starting server overwrites its record with `timeMillis` 0. The controller read that as "no activity", where it means "unknown".

**Fix.** `ServerActivity` dates a record without a time to the moment at which this server first read that version. A server whose agreed time is not
synchronized, as after a pause, now also writes 0: it wrote the time at which its clock had stopped.

**Cost.** If the Standby first sees such a record more than `--max-loss` after its last replicated write, the failover needs an operator.

**Test.** `AutomaticFailoverScenarioTest.recordOfAStartingServerDoesNotHideEarlierWrites`. Its first version passed without the fix: I blamed its polling for the
registration, but it also healed the link between the clusters, which must stay cut.
