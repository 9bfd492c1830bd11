# A resumed node extended all TTLs by its suspend

**Found by.** Independent testing of clocks at 7bd288b.

**Symptom.** One node of three was suspended for 40 s. A TTL of 15 s then took 56 s.

**Cause.** The node recorded its catch-up as a step of cluster time, and proposed that once it led a cell, whose log had entries throughout.

**Fix.** A leader proposes no step of more than 3 s. A cell that has really taken one sees it as a gap in its log.

**Remaining limit.** A suspend of up to 3 s still delays expiries by as much. Ignoring every catch-up would miss a real step that the leader takes
after its peers, and expire keys early.

**Cost.** None.

**Test.** `TestCatchUpAfterSuspendIsNoStepOfCell`.
