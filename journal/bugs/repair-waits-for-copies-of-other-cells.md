# A repair waited for throttled copies of other cells

**Found by:** independent testing of placement at 7bd288b.

**Symptom:** With `--move-bandwidth 1MiB`, empty cells lacked a voter for over 60 s while their new node copied two mirrors.

**Cause:** Repairs shared three limits with slow copies: 2 slots on the receiver, 4 leases on the source, and the balancer's 6 moves into a
node.

**Fix:** Repairs, mirrors and moves each have their own slots and leases (`transfer.Class`). The balancer counts only repairs against a
repair.

**Cost:** A node may copy 6 checkpoints at once instead of 3, and serve 12 instead of 4.

**Test:** `TestCopyWaitsForNoSlowerClass`, `TestRepairDoesNotWaitForMovesOfOtherCells`.
