# MemberList named only lost nodes after a recovery

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** After a recovery in the region of the mirror, `MemberList` and `Status` named the dead nodes, which clients then adopted as their endpoints.

**Cause.** The regions came from the rule.

**Fix.** They come from the voters of the cell. `namespace list` says when the cell is outside the region of its rule.

**Cost.** None.

**Test.** `etcdapi.TestMemberListFollowsVotersInsteadOfRule`.
