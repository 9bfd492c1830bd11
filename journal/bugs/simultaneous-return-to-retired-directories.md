# A cell is unavailable after all its nodes return to retired directories at once (open)

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** After a rolling restart on unmounted volumes, mounting all volumes at once leaves the cells unavailable until the nodes start on the new directories again.

**Cause.** Each replica has moved to a new directory, and the mounts hide all of those. No running node has the writes since the moves.

**Fix.** None is possible afterwards: any answer from the retired directories could omit acknowledged writes. The moves cannot be refused beforehand either, because an
unmounted volume looks like the emptied disk that a node must replace unattended.

**Cost.** None.

**Tests.** `TestKnownBugSimultaneousReturnOfRetiredDisksLeavesCellUnavailable`.
