# A stalled read on the root's leader stopped all collection

**Found by** independent testing of disk faults at 7437957.

**Symptom.** While reads of the cut log hung on the leader, no floor rose in the cluster.

**Cause.** The leader waited for the cut of the next floor without a timeout. It also planned no scheduled pin meanwhile.

**Fix.** After 5 s it transfers the leadership, as after a [read error](unreadable-cut-log-stops-all-collection.md). Pins no longer wait for that read.

**Cost.** One change of the root's leader. If that node leads again during the stall, it transfers the role again.

**Tests.** `TestStalledReadsOfRootLeaderDoNotStopCollection`.
