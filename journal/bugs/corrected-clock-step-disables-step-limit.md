# After one corrected clock step, one region could move its time without a limit

**Found by** independent testing of the fixes of recovery and clocks at 12cc1c2.

**Symptom.** A node had stepped back by 600 s. Later, wall clocks that were 300 s ahead moved the revisions of its region.

**Cause.** The node could return to any time up to its former one, for as long as it ran.

**Fix.** It returns only within ten minutes, and only if most wall clocks show that very time.

**Cost.** None.

**Tests.** `TestStepBackPermitsNoLaterStepToAnotherTime`.
