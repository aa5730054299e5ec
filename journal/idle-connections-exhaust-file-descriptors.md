# Idle connections took the last file descriptors

**Found by.** An independent tester (a model) of reported problems.

**Symptom.** With a limit of 4,096 open files, 4,100 idle HTTP connections halted a server at its next log segment.

**Cause.** The limits on connections ignored the limit on open files, and connections to the binary port had none before their preface.

**Fix.** `DescriptorBudget` keeps an eighth of the process's descriptors, and at least 256, from clients of both ports. Other sockets, which may be a
server's, can use half of that.

**What failed.** The first version read the limit once. The tester lowers it on a running server, which still halted.

**Cost.** A server with a low limit serves up to an eighth fewer connections.

**Test.** `DescriptorBudgetTest`.
