# A step of the random faults stalled two voters of a cell, and required a put

**Found by.** Seed 501667 of `TestRandomFaults` at 481bd20e. It was a fault of the test.

**Symptom.** A put still ended as unknown after its timeout.

**Cause.** `forwardReadsPastRemovedVoter` moved one cell off a node that it had stalled. An automatic split had meanwhile given its key to a child, which kept
that voter. The step then stalled the leader too.

**Fix.** The step returns false if its key has changed cells, as it does for other changes of the cell. It counts as not run, and no check is dropped.

**Cost.** None.

**Test.** `TestStepWithRemovedVoterYieldsToSplitOfItsCell`.
