# Transactions that only compared a key kept everyone from writing it

**Found by** independent testing of transactions at a6f3282a.

**Symptom.** A put timed out after 20 s, and the lock of a revoked lease stayed taken.

**Cause.** A Prepare got a shared lock whenever no exclusive one was held, even while a write waited.

**Fix.** A write that finds a lock reserves the key at the leader (`txn_reservations.go`). A new Prepare for it waits, or [aborts](writes-of-compared-key-starve-three-group-txns.md) if its transaction may hold other locks and conflicts with an older one. A repeated Prepare passes. A reservation ends when the write runs, or 1 s after its last wait. A lock in doubt causes none.

**Cost.** Transactions that read the key wait for about one round trip after each such write.

**Test.** `TestTwoPhaseSharedLocksStarveNoWrite`.
