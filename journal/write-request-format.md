# The format of a write

**Problem.** A client's row had 89 bytes of header on the wire (20 of the request, 69 of the batch), and 69 in each of six logs, beside about 200 bytes of row.
`contentHash` meant a chunk's hash, a named row's hash or a link's source branch. `version` meant a load's version, a link's source time or the
leader's assignment. Admission told them apart by testing the producer's kind at more than 20 places. A request had no deadline, so a leader held and applied writes whose callers had gone.

## Options

Only the chosen ones were built. The sizes of the others are counted, not measured.

| question | options | choice |
| --- | --- | --- |
| the fields | a sealed type for each kind; one record with named fields and presence flags | One record. The codec then has no test of the kind, and a later field is one more flag. `restrictTo` says once which kind may set what. |
| the encoding | Protocol Buffers, at a tag byte per field (about 37 bytes) and a dependency for the Java 17 client; flags and varints | Flags. The defaults are those of a client's next single row, so `previous`, `confirmed` and the row count take no byte. |
| the producer's id, 14 of the remaining 28 bytes | a dictionary per connection (2 bytes); in full | In full. A gateway would have to translate the dictionary for each leader, and a retry on another connection would depend on state. |
| times in the stream | a delta to the previous batch; a delta to the record's time | To the record's time, so each batch decodes alone. |
| stored records | migrate them; a new type code | A new code. The checksum chain covers a record's bytes, and the two clusters must stay byte-identical, so old records cannot be rewritten. |
| the deadline | absolute; relative | Relative. Clocks may be minutes apart. A server counts its inbox and its own hold, and not the network, so it never gives up before the caller. |
| the answer to an expired request | a new error code; `OVERLOADED` | `OVERLOADED`: retryable, not applied, and the right signal if a gateway has set a shorter timeout than its client's. |

## Result

`BatchFormatTest` and `MessageCodecTest` pin the first two rows; the others are counted. The client is an hour old, at sequence 10,000, with a timeout of 30 s.

| bytes | before | after |
| --- | --- | --- |
| request and batch header on the wire | 89 | 28 |
| batch header in the stream, before compression | 69 | 20 |
| request id | 8 | 1 to 3 |
| response | 31 | about 16 |

No gain in CPU or throughput is claimed: it was not measured. Records of 4 KiB or more were compressed already, so the logs gain most with small records.

**Left as it was.** The code of cursors, loss reports and links still asks for the kind, where the stored data differs by kind. A skip is still
recognized by `confirmed == sequence`, because stored cursors depend on it.
