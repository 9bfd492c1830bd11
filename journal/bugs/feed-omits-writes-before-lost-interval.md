# A feed failed at a lost interval without the writes before it

**Found by** independent testing of feeds at 7bd288b.

**Symptom.** After a recovery, feeds and watches delivered 0 of 200 kept writes, and then failed. So did a range of cuts that ended before the
interval.

**Cause.** Cursors read ahead, and the first that reached its interval failed the whole subscription, with all queued changes.

**Fix.** A cursor keeps its error. The feed fails once delivery needs a revision beyond that cursor, and every cursor has delivered through its
position.

**Cost.** None measured.

**Tests.** `TestFeedsDeliverEverythingBeforeLostRevisions`.
