# A watch without a start can miss writes to a lagging range (open)

**Found by.** A review of the documented limits at 7bd288b.

**Symptom.** Writes are missing if the range was silent at the first update, and its time is over 2 s behind the node's.

**Cause.** The watch starts at the node's time, and those writes get lower revisions.

**Fix.** None yet. Withholding the first update until each cell has answered was built and undone: an isolated region could no longer start a
watch that includes remote keys, which failed `TestUnorderedWatchDeliversBothSidesOfPartition` and two more tests. Not tried: starting a silent range at its
position in the latest cut, which also delivers earlier writes. All ranges would have to start there, or a scan at the revision of the first update would leave a gap.

**Cost and limits.** A watch with `from_revision` is not affected.

**Tests.** `TestKnownBugWatchWithoutStartMissesLaggingRange`.
