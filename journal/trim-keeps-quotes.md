# `--trim` stored the quotes of a CSV field

**Found by.** An independent tester (a model) of the loader and the links.

**Symptom.** The loader refused `P1, "Leeds"` and advised `--trim`, which then stored the quotes as text.

**Cause.** FastCSV takes a field that starts with a space as unquoted, and the loader trimmed it afterwards.

**Fix.** With `--trim`, FastCSV ignores spaces around quotes, so a delimiter inside them is read rightly too. An unquoted field that still has only
whitespace before a quote is refused. Under a header without spaces, it had been stored without any error.

**Cost.** `--trim` uses FastCSV's slower parser; the difference was not measured.

**Test.** `MisreadInputTest.quoteAfterASpaceNeverBecomesText`.
