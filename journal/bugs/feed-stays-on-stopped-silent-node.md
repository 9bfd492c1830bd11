# A feed stayed on a stopped node whose machine fell silent

**Found by.** Independent testing of the fix df031f5. No release has the bug.

**Symptom.** After the shutdown of its node's machine, `cutline changes` timed out without trying its second endpoint.

**Cause.** The channel of a draining node stayed open for all its RPCs, without a liveness check or a deadline.

**Fix.** It stays open only while it has an RPC that must not be repeated, and for at most 3 s and four round trips.

**Cost.** A feed that shares its channel with such an RPC fails over up to that much later.

**Test.** `TestChannelOfStoppedNodeCloses`.
