# Refusing input that was misread

## Problem

4a102f6 reported success for input that it had ignored or changed. Four rows whose key timestamps differed by 100 ns loaded as
two, `If-Match` overwrote a row, and a scanner that restarted its sequence got 200 for rows that were never stored. The rule is
now that input is either honored or refused with its cause and the way out.

## Decisions

| input | chosen | rejected |
| --- | --- | --- |
| a sequence with other content | Reserve the sequence with a content hash in the producer's home partition, then write. It costs a second commit unless the row is in that partition. | A hash in the row's partition alone: the new row usually goes to a partition that has never seen the sequence. |
| a key timestamp below a microsecond | Refuse. Range bounds stay exact, and other columns are truncated. | Nanosecond keys change the stored format. Truncation merges rows. The price: `Instant.now()` in a key, as the manual's own example had it, now fails. |
| a missing column | Refuse a CSV header without it, and JSON Lines whose first 50,000 rows or 4 MiB never name it. | Requiring it in each JSON row: exporters omit nulls. |
| digits that are an epoch time and a date | Refuse. Such epoch times are in 2030 or later. | Refusing all epoch times without `--time-format`. |
| bad rows | At most 100, and never more than the valid ones. | A percentage, which lets a large load drop millions. |
| HTTP headers | Refuse those that change a request's meaning. | An allowlist: proxies add headers of their own. |

## Further cases

The search found more: a damaged later member of a gzip file, the header of an appended file read as a row, integers that a
double would change, repeated JSON fields and query parameters, request bodies that no endpoint read, a YAML alias read as its
anchor's name, `~` in a path, and a `--skip-before` in the future.
