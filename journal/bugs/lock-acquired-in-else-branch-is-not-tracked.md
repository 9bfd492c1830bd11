# A lock from an Else branch was not tracked

**Found by** independent testing of locks and rate limits at d18a5da.

**Symptom.** After a delete and another acquisition, both fences were valid. A nested transaction and a compare-and-swap had the same hole.

**Cause.** Only a top-level condition of absence counted as an acquisition.

**Fix.** The form of the condition no longer matters. A put of the first key of a lease acquires a lock if any condition of the request reads that key.
Of several such puts, the first that runs does. Counting unconditional puts too was rejected: a service that registers again with a new lease would need the cell of its old one.

**Cost.** A compare-and-swap with a lease may search for an earlier key of that lease, as a put if absent does.

**Test.** `TestEveryConditionalPutAcquiresLock`.
