# A cell waits for the majority of a cell that has split off from it

**Open.** Found by independent testing of consensus at a6f3282a.

**Symptom.** A node missed three splits and a move, and returned during a partition. It and one other node were a majority of the parent, which accepted no write for 40 s.

**Cause.** `awaitChildren` holds a copy of the parent until each missed child is saved on that node. A child copies only once a majority of its own voters has admitted it.

**Options.** These were examined in the code, and none was implemented.

- Installing the copy at once deletes the earlier checkpoint of the parent. That is this node's only copy of the keys of the child, and a recovery of the child may need it.
- Keeping that checkpoint beside the new one needs a durable record of it, because a start deletes every store that the WAL does not name. Recovery would also have to find it.
- Moving it to `fenced/`, where a recovery now looks, omits the log after it. A fence applies that log first, which a running replica cannot do with entries that may be uncommitted.
  If this node has the split in its log, it may also be one of the majority that holds the first state of the child.

**Test.** The script of this name in `tests/knownbugs/testdata`.
