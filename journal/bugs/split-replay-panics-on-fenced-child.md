# The replay of a split panicked on a fenced child

**Found by** independent testing of returning nodes at 7bd288b.

**Symptom.** A returning node panicked once, if only the child of a recent split had been recovered.

**Cause.** An admitted parent admitted each child that it created, also a fenced one.

**Fix.** It skips a fenced child, which still gets its keys for inspection.

**Cost.** None.

**Tests.** `TestLateSplitDoesNotAdmitFencedChild`.
