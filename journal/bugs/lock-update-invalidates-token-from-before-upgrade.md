# An update of a lock from before the upgrade invalidated its token

**Found by** independent testing of locks at 8663d7a.

**Symptom.** A holder from a30d092 that sends no revision was refused after a conditional update of its lock, or a conditional put that failed.

**Cause.** `HasAttachedKey` counted as a second acquisition, but any conditional put can set it.

**Fix.** The first attachment after the upgrade derives `HasOneEarlierAcquisition` from that flag. From then on, only a second acquisition that a cell has seen clears it.

**What remains.** For an update before the upgrade, a30d092 has stored the same lease as for a second lock that was deleted since, whose key is in the ranges like that of a fenced write. Accepting
the token would give that lock two valid fences, so it is refused. The token with its revision is valid.

**Tests.** `TestUpdateAfterUpgradeKeepsTokenWithoutRevisionValid`. `TestKnownBugUpdateBeforeUpgradeInvalidatesTokenWithoutRevision` shows the rest.

**Later.** [One fencing mechanism](../keyed-fences.md) has replaced this fix and its tests, and has ended the rest.
