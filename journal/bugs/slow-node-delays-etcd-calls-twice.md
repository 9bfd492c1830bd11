# One slow node delayed each etcd call of all regions twice

**Found by.** Independent testing of the etcd API at 8663d7a. A regression of the [surveys](etcd-header-omits-write-to-other-cell.md).

**Cause.** Both surveys of a call waited for every live node, for up to 1 s.

**Fix.** Each answer names the leaders of the node's cells. A survey does not wait for a node whose round trip exceeds the median of its region by 50 ms, if a quorum of each of its
cells has answered and no answer names it. That node has acknowledged no write that the others lack. Its clock is estimated, in case it is elected. If that
estimate is wider than 1 s, only its proven offset counts, as at a30d092; a node that had always been 3 s late failed all calls.

| Delay of one remote node, ms | Put at a30d092, ms | At 8663d7a | After |
| --- | --- | --- | --- |
| 0 | 93 | 187 | 168 |
| 400 | 496 | 988 | 540 |
| 800 | 892 | 1,770 | 1,014 |
| 1,500 | 890 | 2,090 | 1,010 |

**What remains.** The uncertainty of that estimate is still waited out once. A slow leader is awaited twice until it is demoted, and so is a slow region.

**Test.** `TestSurveyDoesNotWaitForSlowFollower`, `TestSurveyWaitsForSlowLeader`, `TestNodeThatWasNeverFastFailsNoSurvey`.
