# An upgrade from 33a7810 with a dead node disabled restores

**Found by** independent testing of upgrades at 7bd288b.

**Symptom.** `restore` and `ignore_lease` fail until the node returns or is decommissioned. An upgrade from 7bd288b is not affected.

**Cause.** Both use commands of a feature level that the dead node delays.

**Fix.** 33a7810 has another peer protocol, so the dead node can return only with 7bd288b or later. The root leader advertises the level of 7bd288b for each node that is
down with a lower one. Assuming that level during apply would make replicas of different releases diverge; the existing entry does not.

**Cost.** None. Later levels still wait for the dead node.

**Tests.** `TestDeadNodeDoesNotDelayLevelOfPeerProtocol`.
