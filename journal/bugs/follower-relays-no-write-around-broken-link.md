# A follower relayed no write around a broken link to its leader

**Found by** independent testing of network faults at 7bd288b.

**Symptom.** With one link down, every put through the follower failed after 10 s, and each get took 3 s.

**Cause.** If the leader was not live, `selectTarget` sent the call to another voter with `scopeReplica`, which forbids forwarding. Splits and changes
of the root also needed a direct link to their leader.

**Fix.** `selectLeaderRelay` passes the call to another voter with `scopeRegion` while the known leader is down or has a failed channel. A call is
relayed once within its region, so it cannot loop. Splits and root changes use the new `MethodRelay`; both are idempotent.

**Cost.** One more hop, also for the requests that are in flight during a failover. `MethodRelay` is used only once all nodes are upgraded, because an
earlier version would not answer it.

**Tests.** `TestRequestsAreRelayedAroundBrokenLinkToLeader`, `TestSplitIsRelayedAroundBrokenLinkToLeader`,
`TestRootChangeIsRelayedAroundBrokenLinkToLeader`.
