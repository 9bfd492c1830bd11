# Two withdrawn declarations leave an undeclared depth (open)

**Found by** independent testing of key groups at 7bd288b.

**Symptom.** Depths 2 and 3 failed in a partition, and the rule then had depth 4.

**Cause.** Each declaration overwrites the previous depth, even an unconfirmed one.

**Fix.** Not attempted yet.

**Cost.** None.

**Tests.** `tests/knownbugs/testdata/withdrawn-key-groups-leave-undeclared-depth`.
