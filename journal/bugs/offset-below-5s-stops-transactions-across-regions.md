# An offset of 2.4 s between regions stopped transactions across them

**Found by** independent testing of transactions at c0cc2282. Release 0.4 has it too. The manual promises writes across regions up to an offset of 5 s.

**Symptom.** With one region 2.4 to 4 s ahead, transactions on idle keys of two regions time out. Writes of one group pass.

**Cause.** The Decide waited at a home that was behind until the revision of the vote was at most 1 s ahead. That outlasted its step, and the next attempt got a vote that was just as far ahead. A home that was ahead refused a vote that was
over 2.5 s behind it, because the end of a lost interval relies on that bound.

**Fix.**

| Home | Change |
| --- | --- |
| Behind | Its leader refuses the Decide with the reason `VOTE_AHEAD`, and refuses to settle that attempt for a second. The coordinator keeps its votes and repeats the Decide. If its call ends first, it reports an unknown outcome and continues, and a retry finds the response. |
| Ahead | The bound is 7.5 s, the permitted offset plus the earlier 2.5 s, from `FeatureLevelCorrectedApply` on. The surveys of a recovery of cells with cross-cell keys are as far apart. |

No bound on the vote can avoid the offset: the revision of the transaction follows the time of the home, and must be in the lost interval of a part that is lost right after its vote.

**Failed attempt.** Repeating the Decide only within the call passed in the simulation. On real nodes it failed from an offset of 3 s, because the first attempts of the Go client last 1 to 2 s, and each started the wait anew.

**Cost.** Such a recovery takes 5 s longer. The keys of a transaction stay locked for the offset minus 1 s.

**Still open.** A read-only transaction stores no response, so it needs one attempt that lasts that long (`TestKnownBugShortCallsOfReadOnlyTxnFailWhileVoteIsAhead`). At an offset of 4.5 s it failed with a timeout of 10 s, and passed with one of 30 s.

**Test.** `TestTxnsCommitAtClockOffsetBelowSkewLimit`, `TestShortCallsCommitTxnOnceWhileVoteIsAhead`, `TestKeysAreUnlockedAfterCoordinatorFailsWhileVoteIsAhead` and
`TestLostIntervalOfPartIncludesTxnOfHomeThatIsAhead`. `TestOnlyCorrectedHomeAcceptsVoteFromRegionThatIsBehind` covers old logs. On real nodes, all 14 writes passed at offsets of 3 and 4.8 s, in at most 4.3 s.
