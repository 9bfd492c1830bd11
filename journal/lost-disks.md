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
