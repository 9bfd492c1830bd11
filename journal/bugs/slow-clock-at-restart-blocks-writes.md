# One slow wall clock at a restart made a majority refuse all writes

**Found by** independent testing of clocks at 7bd288b.

**Symptom.** Two of three nodes restarted, one with a wall clock an hour behind. Its cluster time stayed below the revisions of its cells, and every
put failed.

**Cause.** A start was bounded by the recorded times of suspect peers only. The slow clock was plausible to its own node, which had stopped earlier,
and the other node never sent its recorded time.

**Fix.** A starting node announces its recorded time once the lower median of the wall clocks is below it. It uses the reading of a suspect clock,
which every release understands, and its plausible wall time still counts.

**Cost.** None. The protocol is unchanged.

**Tests.** `TestMajorityRestartsAtHighestRecordedTime`.
