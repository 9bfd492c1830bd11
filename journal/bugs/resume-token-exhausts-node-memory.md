# Constructed resume tokens exhausted the memory of a node

**Found by.** Independent testing of access control and extreme input at 7bd288b.

**Symptom.** One request with 128 tokens of 60 KB took a node above 3 GiB. Two tokens could take all cursors of the node.

**Cause.** Each of a token's 8,000 prefix-compressed parts became a cursor with a key of 4 KB. The limit counted cursors, whatever their
size or principal.

**Fix.** A token may have 256 parts, and four for each cell boundary in its range. A cursor counts once more for each 512 bytes of its
bounds. A principal may use seven eighths of what the others leave.

**Cost.** One principal can read 917,503 ranges on a node instead of 1,048,576, and fewer with long bounds.

**Tests.** `simulation.TestFeedsRefuseTokenWithMorePartsThanCells`, `simulation.TestOnePrincipalCannotExhaustCursors`.
