# A home that was over 2 s ahead left the keys of a finished transaction locked

**Found by** independent testing of clock offsets after c04f4fc1. Release 0.4 has it too.

**Symptom.** With the home 2.2 to 4.5 s ahead, a key that a transaction only compared in another region stayed locked for as long as the offset lasted. So did every key of an undecided transaction whose coordinator had failed.

**Cause.** A Resolve has the revision of the home as its `after_revision`, so it waits for the offset minus 1 s, but its timeout was 1 s. Without a decision, each further Settle returned the current revision of the home, which was just as far ahead.

**Fix.** The timeout of a Resolve excludes that wait, which `clock.GetRevisionWait` computes. The leader of the intent takes its own time for it, and the coordinator the lower of its time and the votes.

The `after_revision` stays: a later write of a compared key must get a revision above that of the transaction.

**Cost.** Such a Resolve is retried for up to 4 s longer. After the failure of a coordinator, the keys stay locked for the whole offset.

**Test.** `TestKeysWithoutWritesAreUnlockedWhileHomeIsAhead` and `TestKeysAreUnlockedAfterCoordinatorFailsWhileHomeIsAhead`. On real nodes, the keys were free 5 s after the transaction at offsets of 2.5 and 4.5 s.
