# A key without a condition verified the token of a lost lock

**Found by** independent testing of locks at 8663d7a.

**Symptom.** A lease with a lock acquired another, and put an owner key in the same transaction. After a takeover of that lock, both holders had valid fences.

**Cause.** Any key of the lease with the revision of the token verified it. A row does not show whether its put had a condition, or which other keys the transaction had.

**Fix.** A cell records each acquisition at its commit, with its keys and their number, and drops a key when another lease takes it. A token is verified only by a complete record.
Rows verify only tokens from before the upgrade, which their lease check identifies.

**Rejected by reasoning.** Refusing the later tokens of every lease that has put two keys at once is safe, but refuses healthy holders.

**Cost.** Each acquired key is in the cell state, in format 5, until its lease ends or another lease has it. That includes the conditional puts of etcd clients. A cell prunes the unverified keys of a lease to 256
once it has 512.

**What remains.** Earlier releases stored no such record, so a remaining key can verify an unrecorded acquisition from before the upgrade.

**Test.** `TestTokenIsValidWhileHeldAndInvalidOnceLost` draws acquisitions, updates, failed puts, overwrites and deletes around an upgrade.
