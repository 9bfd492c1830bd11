# Requests from other regions kept going to a node without regional links

**Found by.** Independent testing of partial partitions at d19b0e8.

**Symptom.** One node lost the links to its region and kept those to the others. Every put through the remote nodes that were paired with it took 1 to 2 s instead of 0.1 s, for as long as the fault lasted.

**Cause.** Each call started at the same paired node while that answered pings. It reached no leader, and retried until the timeout of the attempt. The origin kept no record of that.

**Fix.** The origin records a paired node whose attempt ends as unavailable, unknown or unanswered more than 100 ms after a round trip. First attempts prefer another node for 30 s. Retries ignore the
record, so they still reach every candidate. It does not wait for a success through another node, which a call with a short timeout never gets.

**Cost and limits.** The calls that find the fault are still slow, and so are those that find it again after each 30 s. An unavailable cell also marks healthy nodes, which only changes the choice among them.

**Test.** `TestOtherRegionsAvoidPairedNodeWithoutRegionalLinks`.
