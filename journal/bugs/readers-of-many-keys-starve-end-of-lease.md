# Transactions that compared many keys of a lease kept its lock taken

**Found by** independent testing of locks at 1b06090f. Release 0.4 has it too.

**Symptom.** With 200 compared keys, the lock of a revoked lease was still taken after 29 s. A transaction with 128 puts took 5.4 s.

**Cause.** A release needs all keys of its batch unlocked at once, but reserved only the key of the first lock. Each key cost a round trip, and the release started again after its timeout of 2 s.

**Fix.** At its first lock, a write reserves all its keys: the batch of a release, the written keys of a transaction or of its part, or the rows of a bulk write. It reserves none if a lock on one of them is in doubt.

**Cost.** Transactions that read any of those keys wait for about one round trip.

**Test.** `TestTwoPhaseReadersOfManyKeysStarveNoWrite`.
