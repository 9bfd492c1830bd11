# A hot cell raises the tail latency of the other cells of its nodes

**Found by** `make bench-hot-cell` at 1b16a53.

**Symptom.** The p99 of puts to other cells through the leader of the hot cell stays over ten times its earlier value.

**Cause.** A cell gets a quota only while it is overloaded. A load with a bounded queue saturates the node without counting as overload.
[The journal of overload](../overload.md#light-clients-and-hot-cells-with-real-processes) has the trace and the attempted fixes.

**In the simulation.** Closed loops of 64 and 128 puts of 8 KiB raised that p99 from 3.3 ms to 64 and 81 ms for all of 15 s, and none of their puts was refused in the last 8 s.
With 256, most puts to the hot cell were refused, and the p99 of the others was 3.4 ms after 5 s.

**Fix.** The leader [limits the uncommitted entries](../scheduler.md#hot-cells) of such a cell. One of three real runs with values of 128 bytes still had 25 times the p99.

**Test.** `TestHotCellKeepsTailLatencyOfOtherCells`. Before the fix, seeds 1 to 12 had a p99 of 57 to 70 ms.
