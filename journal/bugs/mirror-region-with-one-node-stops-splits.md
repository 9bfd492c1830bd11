# A mirror in a region of one node never joined

**Found by.** Independent testing of placement at a6f3282a.

**Symptom.** The cell stayed `moving`, and could neither split nor get a quota.

**Cause.** A learner counted as caught up only if it could lead, which needs cluster time. A node that starts without a regional peer has none.

**Fix.** A learner that is not becoming a voter reports readiness once it serves and has applied its log.

**Cost.** None.

**Test.** `TestMirrorJoinsOnNodeWithoutClusterTime`.
