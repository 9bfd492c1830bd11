# A node that was replaced under its DNS name honoured a revoked grant

**Found by.** Independent testing of [the fix for departed nodes](departed-node-keeps-revoked-grant.md).

**Symptom.** A running node was cut off, and another machine took over its DNS name, as a pod of a StatefulSet does. `grant delete` exited 0 and then 3, while the
tenant still read snapshots from the old machine.

**Cause.** The root took a successor with an equal peer address as proof that the retired node had stopped.

**Fix.** Every replacement sets `IsStopUnconfirmed`. So does a reinstatement, for the successor that it retires.

An exemption for IP literals was rejected: a floating or translated address moves too, while the old machine answers on another interface. One for an equal
machine ID was rejected because images repeat it, and containers share it.

**Cost.** One `node confirm-stopped` after each replacement of a disk or a pod, and after a start on the wrong directory. If it is omitted, the reachable nodes still enforce
a revocation at once. It exits 6 and names that command. Reads, writes and the repair do not wait.

**Test.** `TestReplacementAtEqualAddressNeedsConfirmedStop`. It replaces the assertion that a new disk at the same address needs no confirmation.
