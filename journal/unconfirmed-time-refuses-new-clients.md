# New clients were refused while the time was unconfirmed

**Found by** a seed of `ChurnScenarioTest`, after an unrelated change had shifted its schedule.

**How it showed.** All servers had restarted with clocks that disagreed, so `status` showed `UNCONFIRMED_TIME`. Once the cursors of
short-lived clients had filled their memory, every new client got `OVERLOADED` until an operator confirmed the time.

**Cause.** Idle cursors are released in the same record that raises horizons, and that record needed a confirmed time.

**Fix.** Only the horizons need it now. An early release is safe with any clock: a retry of a released client is refused, and
never applied twice.

**Cost.** None.

**Test.** `ChurnScenarioTest#newClientsAreAdmittedWhileTheTimeIsUnconfirmed`.
