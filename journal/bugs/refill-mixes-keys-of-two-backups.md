# A refill kept the keys of an interrupted one

**Found by.** Independent testing of backups and restores at 7b5ef8f6.

**Symptom.** After an interrupted restore of an emptied namespace, the restore of another backup exited 0, with a mixture of both.

**Cause.** A load keeps each key that exists, which is right only for one snapshot, and nothing identified the backup.

**Fix.** A refill starts by removing the rows of an earlier one, and gets an ID from the cell. The cell refuses requests with another ID. Refusing the second backup was rejected, because only the wrong one could then be loaded.

**Cost.** A repeated restore loads the namespace from the start. Of two concurrent restores, the earlier fails.

**Tests.** `TestRefillReplacesRowsOfIncompleteRefill`.
