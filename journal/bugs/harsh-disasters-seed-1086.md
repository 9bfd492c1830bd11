# A reported panic of a disaster simulation did not repeat

**Found by** independent testing at 7bd288b, with a draft of the test that became `TestDisastersAmongChanges`. The report says that its seed 1086 panics in what looks
like an invariant, and has no stack trace.

**Attempts.** With that draft on 7bd288b, seed 1086 passes, alone, with logs, and after seeds 1070 to 1085. None of seeds 1000 to 1177 panics, although
9 of the 20 seeds from 1070 never become healthy. A seed replays only on the same code, so the report probably came from another state of the draft or the source.

**State.** The cause is unknown. On the current code, seeds 1070 to 1089 of the draft pass, with its copies confirmed.
[One panic](split-replay-panics-on-fenced-child.md) of 7bd288b needs the same faults and is fixed, but nothing shows that it is this one.
