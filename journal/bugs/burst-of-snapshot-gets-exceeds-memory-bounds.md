# A burst of snapshot gets exceeded the memory bounds once (open)

**Found by.** A rerun of the reproduction of unary-calls-exhaust-node-memory.md at 9efaca8, on a saturated machine.

**Symptom.** 1,500 concurrent gets of 1 MiB at the latest cut took a node to 1,285 MiB, against documented bounds of 1,024 MiB. Three more runs stayed below 620 MiB.

**Cause.** Unknown. Such gets now share a confirmation of the latest cut, so they may start their reads together.

**State.** No fix was tried, and it has no test.
