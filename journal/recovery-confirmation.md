# What an operator confirms and learns in a recovery

## Problem

The status of a partitioned region read "down", "0.0 KiB" and 0 writes/s while it served 450 writes/s, and one flag then recovered it. `recover --root` lost pins and schedules without a word.

## Decisions

| Question | Option | Result |
| --- | --- | --- |
| Fencing the earlier epoch | Wait until its majority confirms the fence | Rejected. Destroyed nodes never confirm. |
| | The operator names each silent node | Chosen. It proves nothing, but a node that the operator has not considered stops the command, and so does a named node that answers. |
| Which nodes | Only the voters | Rejected. A silent mirror may have more of the log than the source. |
| Lost pins | Acknowledge a pin once every root replica has it | Rejected. One stopped replica would fail every `pin create`. |
| | Send all pins and schedules to every node | Rejected. It [multiplies the messages of the root](bugs/root-recovery-deletes-pinned-history.md), and still misses the last change. |
| | Report a time, and the names that survivors know | Chosen. The time covers every change that may be lost. The names cost no message before a recovery. |

A change that only lost nodes have seen cannot be named, because the survivors are in the same state without it.
