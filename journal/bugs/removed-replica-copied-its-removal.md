# A removed replica that copied its own removal was never deleted

**Found by** seeds 5015, 5170 and 5831 of the random simulation at a39dc16: a decommissioned node kept one replica, so it never left the cluster.

**Cause.** A replica learned of its removal by applying the entry, or from a notice with a higher generation than its own. In these runs it was behind
the log or had an I/O error, and installed a peer's checkpoint from after its removal. It then had the final generation without having applied the
entry, and ignored every notice. No answer was wrong: a replica that is not a voter serves nothing.

**Fix.** Whenever a replica stores a membership, from the log or from a checkpoint, it checks whether that has removed it.
