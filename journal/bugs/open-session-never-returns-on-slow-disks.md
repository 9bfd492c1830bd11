# `OpenSession` never returned while commits took over half of the TTL

Found by independent testing of leases at a6f3282a. With WAL writes of 0.52 s and a TTL of 1 s, the call had not returned after 60 s.

**Cause.** Each renewal of its loop succeeded, and had its own timeout.

**Fix.** One timeout covers the whole call, which then revokes the lease and fails as refused.

**Cost.** None.

**Test.** `TestOpenSessionEndsWhileEachCallTakesOverHalfOfTTL`.
