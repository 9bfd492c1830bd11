# An earlier fencing token became valid again

**Found by** an audit of the lock fixes that followed 7bd288b.

**Symptom.** A former holder could write after `GrantLeaseWithID` of its ended lease, or after its lease had reacquired the lock.

**Cause.** A fence named only a lease ID.

**Fix.** A lease with a chosen ID is never a valid fence. A record of all ended IDs would grow without bound. For a reacquisition, the Go client sends
`FencingToken.Revision`, and the node refuses one below the last acquisition that the cell of the lock has confirmed. It is a header, because released
nodes refuse unknown fields.

Without a revision, a request from before the loss equals one from after the reacquisition. From `FeatureLevelExtendedState` on, a confirmed acquisition above the first loss
therefore makes the lease refuse tokens without a revision. A cancelled takeover confirms an earlier acquisition, and does not count.

**Cost.** Programs that fence with a chosen ID must let the cluster choose it. Those that reacquire a lock with one lease must send the revision.

**Tests.** `TestGrantOfEndedLeaseIDKeepsFencingTokenInvalid`, `TestTokenFromBeforeReacquisitionStaysInvalid`, `TestReacquiredLockRefusesTokenWithoutRevision`.
