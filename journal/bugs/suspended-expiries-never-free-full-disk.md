# Suspended expiries never freed a full disk

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** After one refused renewal, all holders exited. Their leases never expired, so their keys kept the disk full.

**Cause.** Only free space ended the suspension.

**Fix.** Each refusal extends the suspension by the TTL of its lease. A fixed period was rejected, because it would end the leases of holders that renew less often.

**Cost.** The lease of a holder that has exited expires after up to two TTLs. One holder that keeps trying, or a refused lease with a long TTL, still delays all
expiries of its cell.

**Failed attempt.** Recording each refusal as a commit delay of its own lease was built and dropped. Above 64 leases the ranges merge, and give other deadlines a delay as long
as the suspension, also after its end. Renewing a lease only just before its deadline still fills the disk. An exact fix needs a replicated deadline for each lease outside its history.

**Rejected by reasoning.** The leader could end the leases for which it has refused no renewal for a TTL. But every replica reports the moved deadline, so such a lease would end before its `expires_at`.

**Tests.** `TestSuspensionEndsOneTTLAfterLastRefusal`, `TestKnownBugRefusedRenewalsDelayOtherExpiries`.
