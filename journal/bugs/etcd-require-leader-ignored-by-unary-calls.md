# Unary etcd calls ignored `WithRequireLeader`

**Found by.** Independent testing of the etcd API at 7bd288b.

**Symptom.** A get and a put blocked on an isolated node for 30 s.

**Cause.** Only watches read that metadata.

**Fix.** A call on a key, a revocation and `TimeToLive` first check that the node reaches a majority or the leader of the cell. Keep-alive
streams do not, because `clientv3` would give up leases that another node can renew. Grants and lists of leases do not either.

**Cost.** A node that could reach the cell only through a third one refuses such calls.

**Test.** `TestEtcdAPIRefusesCallsThatRequireLeaderOnIsolatedNode`.
