# HTTP ignored an empty upper bound

**Found by.** An independent tester (a model) of the clients.

**Symptom.** `?to=` on a text sort key returned every row. The Java client and the command returned none.

**Cause.** `RequestTarget` removed the trailing empty values of every parameter, but the empty string is a valid text or blob key.

**Fix.** An empty bound of a text or blob column is a value. For the other types and parameters, which have no empty value, it still counts as absent,
and the manual says so.

**Cost.** A caller that sent `to=` for no bound must leave it out.

**Test.** `HttpRowCases.emptyTextIsABound` and `RequestTargetTest.emptyValueAtTheEndIsKeptWhereItIsValid`.
