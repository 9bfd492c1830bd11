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
