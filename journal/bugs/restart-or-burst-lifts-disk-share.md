# A restart or a burst lifted the disk share of a prefix

**Found by** independent testing of the [disk shares](paused-prefix-fills-disk-on-failover-or-split.md), on a follower with about 0.5 GiB.

**Symptom.** A follower without other data paused after its restart, or after a burst had reached its reserve. The prefix wrote on, and its neighbours refused puts after the loss of one other node.

**Cause.** The WAL keeps the size of a burst, and passed for other data. Only a flag in memory prevented that, and only above the reserve.

**Fix.** A node also stops the prefix if its WAL, with the spare segments, exceeds all other data and would alone be enough space for the prefix. That needs no stored state.

**Failed attempt.** Adding the WAL to the free space let a nearly full mirror stop the prefix, in `TestFullFollowerOrMirrorDoesNotStopPutsOfPrefix`.

**Cost.** A full disk of which the WAL takes more than all other data stops the prefix.

**Test.** `TestLogOfBurstDoesNotLiftDiskShare`.

## Open: more other data than WAL

On a disk with under about 0.5 GiB above its reserve, and more other data than WAL, a burst still gives the exemption of a nearly full node. The sizes are then
those of a disk that other data has filled after the prefix, which must not stop it. `TestKnownBugBurstLiftsDiskShareBesideOtherData` shows that.
