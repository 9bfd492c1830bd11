# One half of a split kept the expired history of the other

## Symptom

Found by independent testing of disk faults at 7bd288b. A cell with one row and a window of 30 days kept 150 MiB of its sibling's
expired versions. An idle half kept deleted rows likewise.

## Cause

Both halves link all files, and the planner considered only the keys of its own range.

## Fix

When maintenance has no other job, it measures from the block index how much of each old file is outside the stored range. It
rewrites the file if that is a quarter or more. The file must be a minute below the highest floor of any key, and more by the time
that its own part takes at 64 kB/s.

## Cost and limits

One more rewrite of inherited files that a cell keeps that long, and one read of the index of each old file after a start. A file
with less than a quarter of foreign data stays until its own versions expire. No format changes.

## Test

`history.TestSplitCellFreesExpiredVersionsOfSiblings`.
