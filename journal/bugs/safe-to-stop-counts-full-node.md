# `safe-to-stop` counted a full node

**Found by.** Independent testing of upgrades at a6f3282a.

**Symptom.** The check passed although the remaining majority needed a full node. All puts failed until the stopped node was back. The full node also passed
`/readyz?replicas`.

**Cause.** Neither check looked at the space of the remaining voters.

**Fix.** Both use `findNeededFullNode`: a cell that has a majority with space must keep one. The full node itself stays safe to stop, and so does any node of a
cell that refuses puts anyway.

**Cost.** A rolling restart waits until the full node has space, or its replicas have moved.

**Test.** `TestStopNeedsMajorityWithSpace`.
