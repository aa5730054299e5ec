# Types and keys of Cassandra's tables

Seven types, descending sort columns and partition keys of several columns precede a CQL layer. [Keys](../docs/data-modeling.md#keys) has the rules. All of it is in the row codec:
the row store, the stream and the partition hash still see opaque keys.

| decision | alternative | reason |
| --- | --- | --- |
| `partitionKey` stays a string, with commas | a list | Every stored catalog and every caller has the string, and a name has no comma. HTTP also takes an array. |
| Bounds follow the sort order | bounds by value | A bound of several columns with mixed directions has no order by value. A CQL layer swaps the bounds of a descending column. |
| A descending column is inverted after its escapes | a comparator in the row store | The escaped form is prefix-free, so inverting it reverses the order. |

The orders of `uuid` and `timeuuid` were first tested only against a comparator that was written from Cassandra's rules. The [differential test](cql-statements.md) has since found no difference.
