# Saving the role record inside a pause

**Problem.** At 1,000 writes/s, the fence and the activation each took 16 ms where a Raft commit takes 2 or 3. Neither may enter a stream before the server's copy of the role store
has the record, or a restored store could be older than a stream. That copy was every document as JSON in gzip, a new file, two fsyncs and a rename. Each fsync of new metadata commits the file system's
journal, which can wait for the row store's dirty pages. The copy was also written twice per record, because its revision included the flag that says it is saved.

| option | verdict |
| --- | --- |
| Do not wait, and let a restore infer the missing step from the streams | Rejected on paper: a restored ActiveToStandby could roll back into the epoch that the target has activated. |
| Admit writes until the fence's record is saved | Hides the first wait only, and clients would have to learn the record later too. |
| A second file for the record | The operator would have to collect two files from each server. |
| Append to the file | A new length needs the journal. |
| **Four preallocated slots at the file's end** | One `fdatasync` of one overwritten block. A slot is written once, so a torn write loses nothing that was saved. |

A slot is used only if no other document has changed. The file is written again, with free slots, within a second after the switchover.

**Gain.** Not resolved. On a quiet machine with a fast disk and the slice's load, the fence's median was 20 ms before and 18 after, in ten switchovers each, together with
[the batch interval](batch-interval.md).  In three later pairs of runs the medians were 15 to 20 ms before and 9 to 12 after, with all other changes. It should matter more with 1,024 partitions and a busy disk, which was not measured.
