# A disaster simulation panicked in an invariant

**Found by** independent testing at 7bd288b, with a draft of the test that became `TestDisastersAmongChanges`. The report says that its seed 1086 panics in what looks
like an invariant, and has no stack trace.

**Attempts.** With that draft on 7bd288b, seed 1086 passes, alone, with logs, after seeds 1070 to 1085, and with 1 to 32 threads. A seed replays only on the same code, so the
report probably came from another state of the draft or the source. Six of seeds 1000 to 1717 panic. Five do so in the product, on a [fenced child](split-replay-panics-on-fenced-child.md).
Only seed 1315 panics in an invariant, so it is probably the reported panic.

**Cause.** `invariants.startEpoch` reads the last entry of an empty reference log. The source of a recovery had lost a split and repeated it, which gave the child an empty log in the
new epoch. The replica of the child then applied the log of the lost split. The invariant was right: that is how a [recovery invented a value](recovery-after-split-invents-a-value.md).

**Fix.** That of the linked bug. With only its rule that the child of a repeated split starts with an empty log, seed 1315 no longer panics on 7bd288b. It then ends in an unfinished
change of membership, as many seeds do there. On the current code, seeds 1070 to 1089 of the draft pass, with its copies confirmed.

**Test.** `TestRepeatedSplitDiscardsLogOfChild` panics at the same statement without that rule.
