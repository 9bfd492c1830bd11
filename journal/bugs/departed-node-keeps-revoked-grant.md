# A revocation exited 0 while a decommissioned node honoured the grant

**Found by.** The review of [the fix for cut-off nodes](revocation-exits-0-while-grant-works.md).

**Symptom.** A node was decommissioned while it was cut off and running. Later revocations exited 0, and the node served its old snapshots under its old grants.

**Cause.** Revocations took every retired node without replicas for a stopped one. That is also wrong for a node that another has replaced at a new address, and
for one that is cut off between its last report and its retirement.

**Fix.** A node refuses all principals but `admin` while its own directory shows it as drained, and the root leader waits for a report of that directory. A node
that is retired without such a report gets `IsStopUnconfirmed`. Revocations then exit 6 until an operator runs
`node confirm-stopped`.

Nothing but an operator can tell such a node from a dead one. A maximum age of grants was rejected: it would stop the regions and the mirrors that must keep
serving in a partition, and it would make a revocation depend on clocks.

**Cost.** One more step after the removal of a dead node, or [any replacement](replacement-under-same-dns-name-keeps-revoked-grant.md). A leaving node refuses tenants as `UNAVAILABLE` from its drain
to its exit. One flag in the directory and two fields of a change of the root need `FeatureLevelCorrectedApply`. Nodes that left before that level count as stopped.

**Test.** `TestRevocationWaitsForNodeThatWasDecommissionedInIsolation`, `TestNodeThatMissesItsRetirementHonorsNoGrant`,
`TestReplacementAtAnotherAddressNeedsConfirmedStop` and `TestRevocationNeedsConfirmedStopOfUnreachableNode`.
