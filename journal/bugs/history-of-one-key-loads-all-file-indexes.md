# The history of one key loaded the index of every file

**Found by.** Independent testing of storage at a6f3282a.

**Symptom.** With long keys and a long history, one `cutline history` raised the resident size of a node by about 1 GiB.

**Cause.** Each file kept its index until two manifest updates had passed without a read. Nothing bounded their sum.

**Fix.** One `IndexCache` for each node evicts the oldest indexes above a sixteenth of the memory budget, or 64 MiB. That covers feeds and maintenance too.

**Cost.** Reads of history whose indexes exceed that limit load them again.

**Test.** `TestHistoryOfOneKeyKeepsIndexesWithinLimit`.
