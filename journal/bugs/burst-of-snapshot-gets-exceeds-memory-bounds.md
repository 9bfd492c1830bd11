# A burst of snapshot gets exceeded the memory bounds once

**Found by.** A rerun of the reproduction of unary-calls-exhaust-node-memory.md at 9efaca8, on a saturated machine.

**Symptom.** 1,500 concurrent gets of 1 MiB at the latest cut took a node to 1,285 MiB, against documented bounds of 1,024 MiB. Three more runs stayed below 620 MiB.

**Cause** (inferred). The result of a get was in no account from the end of its read until its handler had encoded it. Gets that share a confirmation of the latest
cut finish together, so on a saturated machine all of them can hold a value and its encoding. A test shows that gap. The peak itself did not repeat: three runs
reached 493 to 679 MiB before the fix, and three 498 to 603 MiB after it.

**Fix.** The callback of the read counts the result in the account of its connection, or discards it with `OVERLOADED`. This covers `Get` and `List`.

**Cost.** Two allocations for each unary get or list.

**Test.** `TestResultsThatAwaitTheirHandlerAreBounded`.
