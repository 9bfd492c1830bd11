# A root leader without a valid clock stopped all cuts

**Symptom.** A region lost power, and only the node with the preferred root voter came back. About 3 s later cuts stopped
in every region, until a second node of that region returned (I6).

**Cause.** A clock becomes valid only through a regional peer, and the root leader proposes nothing without one. A root
majority spans regions, so this voter reported itself ready, received the leadership and kept it.

**Fix.** `Group.canLead` is false for a root replica whose clock is not valid. It neither campaigns nor accepts a transfer.
A cell needs no such rule, because its majority contains a regional peer.

**Test.** `TestCutsAdvanceWhenRootVoterRestartsWithoutRegionalPeers` isolates each root voter in this way, and requires
progress *during* the fault. The random simulation requires it only after all faults have ended.
