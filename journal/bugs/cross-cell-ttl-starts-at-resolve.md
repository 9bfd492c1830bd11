# A transaction across cells returned a deadline that its row did not have

**Found by** independent testing of leases at a6f3282a.

**Symptom.** The response and the stored row differed by the round trip to the home.

**Cause.** The TTL was added to the revision of the Prepare for the response, and to that of the Resolve for the row.

**Fix.** Both add it to the revision of the transaction. A vote carries the TTL, and the home computes the deadline. The time until the Resolve counts as commit delay, so the key expires no earlier than before. A Resolve that is over 2 s late moves the deadline instead, as an outage does. It needs `FeatureLevelCorrectedApply`.

**Cost.** None.

**Test.** `TestTTLOutsideHomeStartsAtRevisionOfTransaction`, which also applies commands without the flag.
