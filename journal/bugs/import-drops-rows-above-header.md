# An import dropped rows above the header

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** `a;1` above `key,value` was skipped as a title, and so was a row that ended before the value column. A byte order mark in the middle of a
file became part of a key.

**Cause.** Titles were split only with the header's delimiter and columns.

**Fix.** A line above the header is an error if it has several fields under any delimiter. `--header-line` skips such titles. A row that starts with a
byte order mark is an error.

**Cost.** A title with a delimiter needs the flag.

**Tests.** `bulk.TestAmbiguousRowIsRejected`, `bulk.TestHeaderLineSkipsTitlesThatCouldBeRows`.
