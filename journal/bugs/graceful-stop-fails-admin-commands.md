# A graceful stop failed changes of grants, pins and rules

**Found by.** Independent testing of the clients at 7bd288b.

**Symptom.** A rolling restart made such commands exit 6.

**Cause.** A stopping node ends an idle operation stream at once, and the client then closed the gRPC channel under its own calls. A change that could not be sent at all also had an unknown outcome.

**Fix.** The channel of a draining node stays open until its changes end, or the client is closed, for at most 3 s and four round trips. A change whose gRPC stream cannot be opened counts as refused, and moves to another node.

**Cost.** None.

**Limit.** A change that outlasts the grace period of 2 s, such as a grant that waits for another node that is down, still has an unknown outcome.

**Test.** `TestChangeOutlivesStreamOfStoppingNode`, `TestUnsentChangeMovesToAnotherNode`.
