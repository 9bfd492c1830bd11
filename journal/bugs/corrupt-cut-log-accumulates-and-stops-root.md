# Corruption of the cut log accumulated and stopped the root

**Found by.** Independent testing of feeds and retention at 7bd288b.

**Symptom.** With one flipped bit on each replica, a read of old cuts stopped all of them.

**Cause.** Nothing verified idle files, and a corrupt one closed the state machine at once.

**Fix.** The cut log is verified after each load and then every 10 minutes; cells repeat their pass daily. A root replica keeps serving until a
copy has arrived, and fails only reads of the damaged cuts.

**Cost and limits.** Background reads of up to 4 MiB/s. A repair [rebuilds](cut-log-repair-needs-wholly-intact-peer.md) the corrupt files of its peer. `status` [shows](status-omits-broken-links-and-corrupt-cut-log.md) a pending repair.

**Tests.** `TestCorruptCutLogIsReportedWithoutRead`, `TestCorruptCutLogIsRepairedOrTolerated`.
