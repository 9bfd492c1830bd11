# Unary etcd calls ignored `WithRequireLeader`

**Found by.** Independent testing of the etcd API at 7bd288b.

**Symptom.** A get and a put blocked on an isolated node for 30 s.

**Cause.** Only watches read that metadata.

**Fix.** A call on a key or a lease first checks that the node reaches a majority or the leader of the cell. A grant without an ID and a
list of leases check the lease cell of the node's region. `clientv3` sets the metadata on every keep-alive stream, and after `ErrNoLeader`
gives up the leases whose own context has it. Such a stream therefore still tries its renewals, and reports their failure as `ErrNoLeader`
only if the node reaches the cell of none of its leases.

**Cost.** A node that could reach the cell only through a third one refuses such calls.

**Test.** `TestEtcdAPIRefusesCallsThatRequireLeaderOnIsolatedNode`.
