# Why a recovery has a lost interval

A recovery follows the permanent loss of a majority, which is outside the fault model. No protocol that keeps Cutline's other promises avoids its loss.

1. A cell with a majority must keep accepting writes during a partition. So two of its three voters acknowledge a write while they reach no other node.
2. If those two disks are then destroyed, no other machine has received a bit of that write. The survivors are in the same state as in a run without it, so no
   procedure can restore the write, or even tell whether it happened.
3. Waiting for the third voter or for a mirror would prevent that, and would refuse writes in step 1. It would also add a round trip of 70 to 200 ms to each write.

The same argument holds for the root, with its cuts and its changes of rules, grants and pins in place of writes.

A cut holds positions and no writes, so it can cover a write of step 2. Sealing only what a mirror has would not help a cell without mirrors, and a cut must have
all that its cell had reported as committed. A read at such a cut can either fail or differ from an earlier read. It fails.

What can be guaranteed is that the loss needs the operator's consent, lies in a reported interval, is never confirmed afterwards, and gives no number a second meaning.
If the lost disks return, their writes are kept for `cutline inspect`, and their revocations and joins take effect again.
