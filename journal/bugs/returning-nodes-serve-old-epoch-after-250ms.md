# Returning nodes served the old epoch if the survivor paused

**Found by** independent testing of recovery at 7bd288b.

**Symptom.** Two lost nodes started while the only survivor was paused. After 0.5 s they returned an outdated value, and acknowledged a put that was
then lost.

**Cause.** The verification dropped a regional witness after 250 ms of silence, and any witness at its first failed dial. A decommissioned node also
took the rejection of its handshake for a failed dial, and so raced its own stop.

**Fix.** Only a reply or the timeout of 2 s ends the wait for a witness.

**Cost.** A restart takes 2 s longer to serve while any witness is down.

**Tests.** `TestReturningNodesAwaitInterruptedSurvivor`, with a pause and with a kill.
