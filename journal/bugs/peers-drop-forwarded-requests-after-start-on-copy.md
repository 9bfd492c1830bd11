# Peers dropped the forwarded requests of a node that had started on a copy

**Found by** independent testing of returning nodes at 7bd288b. `TestRandomFaults` found it too, in 1 of 140 seeds, once it required every cell to serve through every node.

**Symptom.** After two starts on a copy and a return to its original directory, every put through the node timed out.

**Cause.** `findOrigin` dropped requests whose start ID was below the highest one seen. The original directory had not counted the starts on the copy.

**Fix.** A peer keeps the next request ID of each of the last 64 starts of a node, and assumes no order among them.

**Rejected.** Replacing the entry whenever the start ID differs. One late message of an ended start would then erase the request ID of the running
one, and a duplicate of a refused write could be applied.

**Cost.** A late write of an ended start is executed once instead of being dropped. Its client has an unknown outcome in both cases.

**Test.** `TestForwardedWritesAreAcceptedOnceAndInOrder`. Its former last step required the drop of any lower start ID, which was the bug; it now
requires that duplicates stay refused across changes of the start.
