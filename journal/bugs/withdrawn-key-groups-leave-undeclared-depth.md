# Two withdrawn declarations left an undeclared depth

**Found by** independent testing of key groups at 7bd288b.

**Symptom.** Depths 2 and 3 failed in a partition, and the rule then had depth 4.

**Cause.** Each declaration overwrote the previous depth, even an unconfirmed one.

**Fix.** A rule keeps its distinct earlier depths, and a withdrawal restores the newest that the boundary permits.

**Cost.** A new field of a rule, once all nodes are upgraded.

**Tests.** `TestWithdrawnKeyGroupsRestoreDeclaredDepth`.
