# A learner that cannot finish its copy blocks the writes of a recovered cell (open)

**Found by.** Independent testing of recoveries at 7267161.

**Symptom.** A recovered cell refused all writes, although one new replica was complete. The other one had too little disk space, or a stalled disk. Stopping that node ends the outage.

**Cause.** A change of membership waits for all its learners, and is cancelled only if one is silent for 10 s, or after 30 minutes.

**State.** No fix was tried. A single voter could cancel the change once one learner has caught up and another has not.

**Test.** `tests/knownbugs/testdata/full-learner-blocks-writes-of-recovered-cell`.
