# Lost and old disks

## Problem

A replica that forgets an acknowledgement or a vote can form a majority with a lagging replica, and lose committed writes. An old
copy of a directory passes every checksum.

## Decisions

**A node that has lost state becomes a new node.** The alternative was to replace its replicas one by one under the same node ID,
which needs tombstones and a per-group notion of "lost". With a new disk ID there is one path for an emptied, a corrupt and a
rolled-back directory: join, retire the old ID, replace. Abandoning the data is one atomic write of the identity file, because all
data lies in a subdirectory that the identity names. The cost is that one corrupt WAL sector recopies the whole node.

**Witness stamps are checked by their owner.** A peer sends back the highest stamp that it has seen, and the restarted node compares
it with the final sequence of that start. The start ID has 40 random bits beside the count. A plain count is reused by a rolled-back
disk, whose new sequences could overtake the lost ones before a witness is reached.

**A copy is not treated as lost.** That would be simpler, but a cluster whose directories were all moved could never start. A copy
waits for every voter instead. "Catch up to the best log before voting" deadlocks when all replicas are copies, because nobody can
elect the leader to catch up from. The rule used is equivalent and live: vote only for a candidate whose log is at least the best one.

**The old replica is removed before the learner is promoted.** The usual order passes through four voters with a quorum of three.
One of the four is gone for good, so a second loss of the same machine at that moment would leave two of four forever. Removing
first passes through two voters, both of which were needed anyway. Joint consensus would also do, but the read quorum would have to
handle two configurations.

**The marker file is recreated at each start.** A restore that overwrites files in place keeps their inodes. With a new marker per
start, the restored identity file names a marker that is gone or differs, if the node has restarted since the copy. `ctime` would
catch more, but `chown` changes it too, and a false alarm makes a group wait for all of its voters.

## A start on the wrong directory

A node that starts before its volume is mounted sees an empty directory, or an older one under the mount point. It joined as a new
node and retired the real disk, which abandoned its data on its return. One such start of a region's three nodes lost its cells.
`TestIntactDisksReturnAfterStartOnWrongDirectories` combines seven sets of nodes with three kinds of directory; 15 of the 21 cases
failed. In 13 an intact disk abandoned its data. In two, older directories admitted each other and committed a second history.

**Retirement is reversible.** The first idea was to refuse the join while a group needs the old disk. It was not built: a group can
need the disk a moment after the check (`TestRetiredDiskRestoresQuorumOfRoot`), and one group that is lost for good would block the
repair of all others on that node. Safety never depended on retirement, since a retired node votes until it learns of it. A
returning disk therefore takes its name back, or, if its successor has another address, runs until its replicas have moved.

**Witnesses keep only the stamps of a start that has admitted a replica.** A peer that had seen nothing newer recorded the start of
an older copy, and then reported the intact disk as rolled back. Without this change, both seeds of
`TestUnadmittedCopyDoesNotInvalidateIntactDisk` fail.

**A node answers admission queries only after its own witnesses have answered.** Without this change, the two cases above and
`TestIdleRegionOnOlderDirectoriesServesNothing` fail. Delaying the node's own admission instead would slow every single restart. The
table gives the simulated time from a power loss until a replica is admitted, for three seeds:

| Restart | Without the wait | With it |
| --- | --- | --- |
| One node | 79 to 93 ms | 79 to 93 ms |
| A region | 80 to 93 ms | 236 to 279 ms |
| A region whose packets to other regions are dropped | 79 to 93 ms | 2.08 to 2.09 s |

**Every node has a witness in another region.** At first no test failed without this, because each gateway pings a node in every
region that has cells. It matters when one region holds all cells and is larger than the others, which the test
of the idle region now sets up.

**A copy of a removed replica needs only a majority.** Reinstating copies at first left a group without its third voter: the copy's old
replica waited for every voter, including the retired successor, and a node cannot get a new replica until the old one is deleted.
The entry that removed the replica is on a majority, and follows everything that the replica has promised.

## The exact rules of disk verification

An old copy of a directory passes every checksum, so peers act as **witnesses**. Each message carries the sender's start ID and
its last fsynced WAL sequence, and the receiver saves the highest every 500 ms. After a restart, a peer accepts a node's messages
only once the node has shown that its disk covers what the peer saw. A restarted node also asks its former peers, the root
replicas and a node of another region what they saw, and all other nodes if one of those is silent for 1 s. It neither admits a replica nor vouches for another disk until all have answered, or 2 s
have passed; a witness that appears down gets that time too. A replica does not vote, acknowledge, confirm reads or serve until its group has **admitted** it:

| State of the directory | Result |
| --- | --- |
| Intact | Admitted once a majority, itself included, has seen nothing newer. Two intact replicas of three always resume, [at once or after a wait](../docs/fault-model.md#when-a-majority-waits). |
| Copied or restored (another inode, or a volume with another serial number) | Needs two successive answers of every voter, and [a confirmation](../docs/fault-model.md#moving-or-restoring-a-cluster) if most voters are copies. It then takes their highest term without a vote in it, and votes only for logs as recent as the best of theirs. That also holds after later starts, for the child of a split whose parent the directory lacks. |
| Behind what a witness saw; corrupt or missing WAL or identity | The node takes a new disk ID and joins as a new node, without an operator. The old `data-*` subdirectory keeps each replica until that is replaced. After 10 s without enough disk space, it keeps only those of cells that lag in cuts. The node needs 64 MiB for a new WAL. If the witness saw a start that the disk lacks, the histories may have diverged, so the replaced data moves to `fenced/` and stays until you delete it. |
| A corrupt history file or manifest | Only that replica stops serving. It keeps its log and votes, and copies the files from a peer. |

A copy needs the answer of every voter, so **one lost disk plus one copied directory in a group of three leaves the group
unavailable** for good, even if the copy is current: it cannot be told from a second lost disk. Copy or move a node's directory
only while the other replicas of its groups are healthy.

The second round of answers covers a write that a leader commits during the first, with an acknowledgement that the copy has lost. While a replica moves, the copy also needs the
answers of the joining and the outgoing voters. If one of those is lost, the copy waits until the other voters have cancelled or finished the move.
It does not wait if they are too few for that even when all run, as in a group of two, or if it has `CONFIRM_CURRENT_COPY`.

After that recovery, every revision and cut since the copies is in a [lost interval](../docs/recovery.md#lost-intervals), which `cutline recover --root` and `cutline recover --prefix ''` print.
The first cut after it also grows with the time, so a later restore of the same copies repeats no number.
A copy starts an epoch only for a recovery that was planned while its process ran, because the original may have started any other. After a restart before that start, it needs `CONFIRM_COPY` or another `recover`.
The other replicas are copied again from the source, and the old ones stay in `fenced/` until you delete them, so each disk needs room for its data twice.

## The exact reactions to disk errors, and to a retired disk

| Fault | How many | What happens |
| --- | --- | --- |
| Other I/O errors | Any | Flushes and merges are retried; a snapshot read moves to another replica, and so does the root's leadership. A read error never counts as corruption. A replica whose history stays unreadable keeps it until it has copied that of a peer; any other such block needs [an operator](../docs/runbooks.md#a-dead-node). |
| A stalled disk | Any | After a WAL write has taken 2 s, the node gives up its leaderships and appears down. A local read of history moves to another replica after 4 s, and later reads avoid a peer that has taken 1.5 s. |
| A full disk, or the memory budget | Any | The cells that the node leads, or that have no majority without it, refuse puts and increments. Reads, deletes and collection go on, and if only memory is full, so do [writes that add no data](../docs/placement.md#a-quota-for-a-prefix). Every etcd put adds data to the history in memory. Writes resume when there is space. This has [known issues](../README.md#known-issues). |

`--disk-reserve` (a tenth of the disk, at most 2 GiB) and `--memory-budget` (60% of the memory) set the budgets. The data of a follower keeps
growing beyond them while its cell has a majority with space. At a quarter of the reserve it pauses, and lags until it has space or has moved. A prefix with a quota has only a [share of each disk](../docs/placement.md#a-quota-for-a-prefix). Its memory has [no such limit](../README.md#known-issues). So give
the nodes of a region equal sizes.

[demoted](../docs/flow-control.md#slow-nodes) after 4 to 9 s.

| The retired disk returns | Result |
| --- | --- |
| At the address of its successor | It takes its name back and retires the successor. Its replicas resume, and those that had moved to the successor move back. |
| While its successor has another address, or was decommissioned | It runs until no group lists it, so that its replicas can move, and then stops. |
