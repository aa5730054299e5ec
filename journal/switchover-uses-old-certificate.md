# A client with a new permission got `FORBIDDEN` at the next switchover

**Found by:** An independent tester (a model) of the clients and connectors.

**Symptom:** A client had been granted `write`, and had written for 35 s. Its first write after a switchover failed, without a retry.

**Cause:** [Only the connection that had answered `FORBIDDEN`](busy-connection-ignores-granted-permission.md) was dialed again. The idle ones kept the permissions of their handshakes.

**Fix:** A connection is also dialed again when the certificate's grants differ from those that it was dialed with. A renewal with equal grants closes nothing.

**Not done:** Dialing all connections after one `FORBIDDEN`. A refusal from before the renewal would leave them with the old certificate.

**The first fix had a race.** The tester's script still failed on another machine: the grants changed before the TLS contexts had been rebuilt, and a connection that
was dialed in between kept the old certificate. They now change afterwards.

**Cost:** One handshake per server after a change of grants.

**Test:** `GrantChangeTest`, `CertsCommandTest.newGrantsAreReportedOnly*`.
