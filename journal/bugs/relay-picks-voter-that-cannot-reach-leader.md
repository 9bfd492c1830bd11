# Nodes kept relaying through a voter that could not reach the leader

Found by independent testing of consensus at a6f3282a. Behind a broken link between two zones, 10 of 48 requests failed.

**Cause.** The relay retried for 2 s, which is longer than an attempt of the client. Its reply then cleared the hint of the leader.

**Fix.** A replica that has had no leader for 2 s refuses the calls of its regional peers at once. The origin keeps its hint, and tries the next voter.

**Cost.** Each request behind such a link may pay one refusal and one retry delay. During the first 2 s the old behaviour remains, because a quick refusal would slow every failover.

**Test.** `TestRelayWithoutLinkToLeaderIsSkipped`.
