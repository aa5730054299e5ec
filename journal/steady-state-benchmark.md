# A shared table and a steady state for `bench`

## The problem

Each worker had a table of its own, so that its final scan read only its own rows, and 40 workers needed 40 s to create them. Rows never expired, and a parcel's
scans were adjacent in time. A scale model showed what that hides: a look-up cost 700 to 1,600 µs instead of 150, and compaction 68 µs a row, which no run had counted.

## One table

| option | verdict |
| --- | --- |
| Every worker scans the whole table | 40 times the rows. Not built. |
| A prefix of the parcel id per worker | The first plan, and wrong: a partition is scanned in hash order. |
| Each worker scans some partitions, and the merge compares digests | No worker's result is checked by itself, and unknown outcomes and expiry need more than a digest. Not built. |
| Each worker uses the parcel ids in one slice of every partition's hash range | Chosen. The traffic and the checks stay as they were, and a single worker has exactly the old rows. |

Finding such an id takes as many attempts as there are workers. The first version built and hashed a string for each, which I had estimated at 2 µs a row. At full size it was about 30% of
the generator's saturated client thread. An attempt now extends the hash by one byte: an id takes 0.7 µs of CPU with 40 workers, against 3.4 at first,
2.2 with the whole id hashed in place, and 0.2 for a single worker.

Sixteen workers on three shared cores had their table and were connected 21 s after their launch, most of it the start of their JVMs.

## The steady state

- The time to live counts from the write. A key column with the real time would suit loads better, but `scanned_at` encodes the row's id, which keeps the checker at 8 bytes per write.
  All rows of a load then expire together, so the generator starts four loads per time to live.
- Longer rounds of the old layout would make all parcels begin and end together. Each parcel's scans are instead a fixed stride apart, so parcels begin evenly.
- A rolling scan would check every write before it expires, but would read every row during the measurement. Expired writes are counted apart instead.
- It is off by default, so that results stay comparable with earlier ones.
