# A follower that its majority did not need filled its disk

## Symptom

Known since [leader-filled-its-quorum.md](leader-filled-its-quorum.md). Its cell accepted puts, so the follower grew until its WAL
stalled, and it then appeared down for all its groups.

## Cause

Only leaders acted on a low disk. A merge or a base that could not fit also took the last free blocks, about once a second.

## Fix

Below a quarter of the reserve, or while the WAL has no spare segment, a follower drops the entries of each cell whose other voters
are a live majority with space. That is the case in which the leader accepts puts without it. In any other case the leader refuses
puts and the follower accepts entries, so deletes commit. The follower judges by its own links, so it also accepts entries for
30 s once the leader has committed nothing for 3 s. The root is never paused. While space is low, a merge of deltas or a base above the floor starts only if it fits.

A pause at the reserve itself was rejected: a follower that is stable below its reserve would lose its redundancy for nothing.

## Cost and limits

A paused follower lags, and needs a [copy](lagging-follower-never-catches-up-on-half-full-disk.md) once it is behind the retained log.
A leader that cannot reach the other follower [ends the pause](paused-follower-stalls-cell-repeatedly.md). The memory budget pauses no follower, because
only the deletes that it applies can free its memory.

## Test

`simulation.TestFollowerOutsideQuorumKeepsFreeSpace`, `TestPausedFollowerResumesWhenQuorumNeedsIt` and `TestPausedFollowerIsReplaced`.
