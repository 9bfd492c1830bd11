# One full mirror or follower stopped the puts of a prefix with a quota

**Found by.** Independent testing of [the disk share of a prefix](quota-does-not-bound-history.md). It was a regression of that fix.

**Symptom.** The disk of one mirror or follower was full for an unrelated reason. A prefix with more history than four times its quota refused all puts until that
history expired, although its leader and a majority had space.

**Cause.** Any replica beyond the share of the prefix made the voters refuse puts.

**Fix.** A node beyond the share counts like a full one. The leader refuses puts if it is such a node, or has no majority without them. Otherwise its response lets the
follower or the mirror pause for 2 s: it accepts no entries and starts no copy. The response has the size of the files of the leader, and the paused node counts what it has
missed against the share. It would otherwise resume once its own history had expired, and fill the disk with one copy. A joining replica and a frozen cell do not pause.

An exemption for nodes below their reserve was rejected, because a node just above it would still have stopped the prefix. Without the pause, a tenant could fill a smaller follower.

That pause was later [limited to nodes that other data has nearly filled](paused-prefix-fills-disk-on-failover-or-split.md).

**Cost.** A follower or a mirror with less space than its leader lags from the share on, instead of from a quarter of the reserve. If its cell then needs it, the cell
waits for its copy, after up to 2 s if only a link is broken.

**Test.** `TestFullFollowerOrMirrorDoesNotStopPutsOfPrefix`, `TestPrefixRefusesPutsWithoutMajorityWithinDiskShare` and `TestFollowerThatPausedForDiskShareResumes`.
