# `inspect` omitted acknowledged writes that a fenced replica held as prepared parts

Found by independent testing of recovery at a6f3282a. Of three acknowledged transactions, the last was in neither the cell, the plan nor the output.

**Cause.** A transaction is acknowledged before its parts are resolved, and `inspect` read only versions.

**Fix.** It prints the writes of each intent after the versions. The plan names [the surviving part](recovery-keeps-half-of-transaction.md).

**Cost.** The output has a new type of line.

**Tests.** `TestFencedReplicaKeepsPreparedParts`, `TestInspectPrintsWritesOfPreparedParts`.
