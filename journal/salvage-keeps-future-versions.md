# Salvaged rows from the future replaced later writes

**Found by:** A developer (a model), by reading. The simulator then showed it.

**How it showed:** A partition was written while all clocks were ahead, and then lost every intact copy. After `salvage` and `recover --allow-empty`, a client
deleted a row. The salvage file was loaded once the time of its versions had come, and the row was back.

**Cause:** `salvage` copied the versions as they were. A damaged partition cannot be repaired, and the emptied one starts at the true time. The pair refuses a
version from the future only until that time has come.

**Fix:** A replica answers as after a repair of the time: a later version becomes the current time, and the horizon and the time of expiry are limited alike.
Every write after the recovery is later.

**Rejected:** Limiting the versions to the time of the recovery when the file is loaded. The file may go to a partition whose last recovery precedes its rows.

**Cost:** One copy of each page. A replica whose stream is ahead of its clock offers no rows until it has an agreed time. A file that was written while the
clocks of all sites were still ahead has their versions.

**Test:** `SalvageScenarioTest#salvagedRowFromTheFuture*`.
