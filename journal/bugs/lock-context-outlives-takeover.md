# The context of a lock stayed live while another client held it

Found by independent testing of open leads at a6f3282a. After a delete of the key and a new acquisition, both contexts were live 15 s later.

**Cause.** A lock had only the context of its session, and the lease outlives a takeover.

**Fix.** A lock has its own context. The loop that renews a session also reads the key, so a takeover shows as late as a revocation does: within a third of the TTL. A watch was rejected: it costs a stream for each lock, and its silence proves nothing.

**Cost.** One get for each renewal. The context also ends if the cell of the key is unavailable for a TTL.

**Test.** `TestLockContextEndsAfterTakeover`.
