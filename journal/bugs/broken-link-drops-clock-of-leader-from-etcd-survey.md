# A broken link dropped the clock of a leader from the etcd survey

**Found by** independent testing of the etcd API at c5dc526. a30d092 has it too.

**Symptom.** The clock of a leader was 80 ms behind, and its link to one other node was broken. After a minute, or a restart of that node, later writes got revisions below its headers,
and a watch from such a header missed them.

**Cause.** A survey skipped a silent node without a valid measurement if a quorum of each of its cells had answered. The revisions of the followers bound its past writes, but not its next.

**Fix.** A silent node that a response names as a possible leader is asked through the nodes that name it. A node of an earlier release refuses that relay, which leaves the former result.

**Cost.** One more round trip in each survey while such a node is named. That includes a cell without a leader of which one voter is down. With mirrors in three regions, the median etcd call took 429 to 525 ms
instead of 287 ms while a cell had no majority, and the p90 after the pause of a node was 1.1 s instead of 0.6 s (two runs against one).

**What remains.** A silent follower is not asked, because each dead node would then add a round trip to all surveys. If it is elected within the lag of its clock after a survey, its first writes are below that header.
`TestKnownBugSurveyOmitsFollowerBehindBrokenLink` shows the omission; it elects no leader.

**Test.** `TestSurveyReachesLeaderThroughFollower`.
