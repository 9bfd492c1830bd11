# The names of principals, and the records of merges, only grow (open)

**Found by.** A review of the manual at a6f3282a.

**Symptom.** Names without grants count against the 16 MiB of principals for good, so a cluster that has had about 150,000 names can create no more.
Each merge leaves a few hundred bytes in the directory, the root and the left cell.

**Cause.** Rows, versions, leases and backups store the ID of a principal, which is its index in the directory. The tombstone of a merged cell tells a
stale route from the child of an unrecorded split, for a node that may be down for any time.

**Fix.** Not attempted. A name can go only once no live row, retained version, lease or pin has its ID, which needs a survey of all cells that
is safe against concurrent restores, and IDs that are no indexes. A tombstone can go only once every node, and every kept checkpoint, is known to be newer.

**Test.** `TestKnownBugNamesWithoutGrantsExhaustPrincipals` shows the names.
