# A stale route to a lost region was never resolved

**Found by** independent testing of network faults at 7bd288b.

**Symptom.** A cell had left a region that then failed together with the root's majority. Nodes of its new region that had no replica refused all its
requests.

**Cause.** Retries left the look-up of a remote route to the paired node, and none was reachable.

**Fix.** `failUnreachable` asks the nodes of the gateway's own region for the route.

**Cost.** Up to 100 small calls per second and node while clients ask for keys of an unreachable region.

**Test.** `TestStaleRouteToLostRegionIsResolved`.
