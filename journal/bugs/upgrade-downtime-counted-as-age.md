# The downtime of an upgrade aged cuts and pins

**Found by.** The review of the known limits of 7bd288b.

**Symptom.** A pin and a cut expired during the full stop for the upgrade from 33a7810.

**Cause.** The root proposed a time gap only at its feature level, which the first entries after the upgrade enable.

**Fix.** It always proposes the gap. 33a7810 cannot be a peer of a later release, so every replica can apply it.

**Cost.** 33a7810 cannot open the root's log after the first start of this release. The documented way back is a backup.

**Tests.** `simulation.TestDowntimeOfUpgradeExpiresNoCut`.
