# A decommissioned node's certificate still got data

**Symptom.** A decommissioned node, started on an empty directory with its old certificate, joined again and received four replicas.

**Cause.** A certificate was checked only for its authority and its name. A name must stay usable, because a node that loses its disk joins again under it.

**Fix.** The root records when a decommission ends, and every node refuses the certificates that were issued to that name until then. The root checks a
join too, because the node that receives it may have an outdated directory.

| Option | Result |
| --- | --- |
| A list of serial numbers | Rejected: the cluster does not know the certificates that a renewal has replaced, or that were never used. |
| `NotBefore` | It is backdated by an hour, so a new certificate would be refused for that long. It remains the fallback. |
| `NotBefore` plus an hour | Rejected: it exempts a recent certificate of a tool that does not backdate. |
| The issue time in a subject alternative name | Chosen. |

A node used to learn of its decommission from the directory, which it can no longer fetch. The rejection of its peer handshake now tells it. That
reason depends on the node ID, so a successor that starts with the old certificate by mistake does not mark its data directory as decommissioned.

**Tests.** `tests.TestDecommissionRevokesEarlierCertificates`, `transport.TestRevokedCertificateLosesItsPeerConnections` and
`state.TestJoinNeedsCertificateFromAfterDecommission`.

## An issuer whose clock is ahead

A review of 7bd288b found that a certificate can state a time up to an hour after the decommission, and stayed valid. From
`FeatureLevelCheckedState`, the root records a future issue time at a join, and a node reports that of a renewed certificate after its next sync. The
revocation extends to the highest such time. Extending every revocation by an hour was rejected, because it would refuse the successor for that long.

The cluster cannot tell a certificate that it has never seen from one that was issued after the decommission.
[`--revoke-previous`](replaced-client-certificate-stays-valid.md) covers that one without a clock.

**Failed attempts at that certificate** (`state.TestKnownBugUnusedCertificateFromClockAheadOutlivesDecommission`). Two variants refused it: a revocation of the name for good, and one for a further hour. Both also refused
the new certificate of a successor in `state.TestJoinNeedsCertificateFromAfterDecommission`, and with the first, the real node of `tests.TestDecommissionRevokesEarlierCertificates` never joined again.

A certificate that was issued before the decommission by a clock that was ahead, and one issued after it by a correct clock, can be identical. The cluster must accept the second, so it accepts the first. A command that
admits the name again would accept both from then on, unless it names one certificate. That would be a fix, with a new field in the directory and a new step in the released procedure, and it was not built.

**Cost.** After such a decommission, a correct clock issues a valid certificate only once it has passed the recorded time.

**Test.** `state.TestDecommissionRevokesCertificateFromClockAhead`, `tests.TestDecommissionRevokesRenewalFromClockAhead`.

**Later.** [Bound identities](../bound-identities.md) replaced this design after 14cca3b, and its expected-failure tests became ordinary ones.
