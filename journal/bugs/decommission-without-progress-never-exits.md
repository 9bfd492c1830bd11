# `node decommission` waited forever while a move kept failing

**Found by.** Independent testing of placement at a6f3282a.

**Symptom.** Behind a broken link, the command printed nothing for minutes instead of exiting 1 after 30 s.

**Cause.** Any learner of any cell counted as progress, even one that had copied nothing.

**Fix.** `CellStatus.copied_bytes` sums what the learners have fetched. Only a copy that comes further than before counts, and only to a node that an awaited
cell moves to. A remaining count counts once. `rule set --wait` and `namespace create` share that loop.

**Cost.** A learner on a node of release 0.4 reports no bytes, and still counts as progress.

**Test.** `TestOnlyAdvancingCopiesToAwaitedNodesAreProgress`.
