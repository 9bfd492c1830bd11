# A prefix fills the disk of its paused follower after a failover or a split (open)

**Found by** independent testing of the [fix that pauses such a follower](full-mirror-or-follower-stops-puts-of-prefix-with-quota.md). Release 0.4 has no share, and fills that disk at once.

**Symptom.** A follower with less space than its leader paused for a prefix with a quota. After another node died, or the cell split, it copied the history that it had missed into its reserve. Other prefixes on it then refused puts.

**Cause.** The leader accepts history without a bound while the follower pauses, and no share applies to a copy that its cell needs, or to that of a child.

| Option | Result |
| --- | --- |
| Refuse the puts of the prefix while any replica exceeds its share (cc4b57a8) | It protects the neighbours, but one full follower or mirror then stops a cell with a healthy majority, which 0.4 does not. |
| Refuse such copies | Not built. The cell then has no majority after one failure, and a missed split must not hold back the parent. |

**Test.** `TestKnownBugPausedFollowerExceedsDiskShareAfterFailover`.
