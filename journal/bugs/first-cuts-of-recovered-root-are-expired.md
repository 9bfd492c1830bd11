# The first cuts of a recovered root are expired for a returning region (open)

**Symptom.** A region with the majority of the root is cut off for longer than the retention window, and then stops. After `recover --root`, it returns. A read of its cells at a cut that was sealed before its return fails as `EXPIRED`.

**Cause.** Those cuts repeat the last position that the survivors know. The lost root had raised the floor past it, and the cells have collected that history. The error is true, and later cuts are readable.

| Option, on paper | Why not |
| --- | --- |
| The new root seals no cut until the cell reports | It breaks I6. |
| It raises the position to the floor that the lost root can have reached | It breaks I4: the cell may have stopped earlier, with uncommitted entries below that position. |
| The read uses the oldest retained position | The cut would contain writes above its position. |
| The root pins the last cuts of each silent root replica | It is sound, but any dead root replica then keeps a second base of every cell until it is replaced. A tolerated fault could fill disks. |

**Test.** `simulation.TestKnownBugFirstCutsOfRecoveredRootAreExpiredForReturningRegion`.
