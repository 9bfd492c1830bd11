# Admission refuses writes before the leaders leave a slow link

**Found by** `TestLeadersLeaveNodeThatCannotReachMajorityAtTheirRate`, in 3 of 30 seeds.

**Symptom.** A few writes whose replies crossed a slow link were refused, although their cells had a healthy majority elsewhere.

**Cause.** A backlog that delays no commit does not slow its writers. It was judged after 250 ms, and the transfer ended after admission had begun to
refuse at 300 ms.

**Fix.** Such a backlog is judged after 150 ms, at the same rate of decrease. Three attempts failed: `MsgTimeoutNow` on the connection for votes, 150
ms only while commits are delayed, and 150 ms always, which moves leaders needlessly in `TestFlowControlUnderOverload`.

**Cost.** A leader may leave a link whose burst would have ended within another 100 ms.

**Tests.** The same test, unchanged. It passes 20 of 20 seeds.
