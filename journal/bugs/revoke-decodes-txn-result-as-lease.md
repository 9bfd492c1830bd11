# A revocation decoded the result of a transaction as a lease

**Found by.** Independent testing of access control and extreme input at 7bd288b.

**Symptom.** `RevokeLease` with the request ID of a transaction took a node above 3 GiB.

**Cause.** The cell returned the stored `TxnResponse`. The node decoded it as a lease with 524,000 ranges, and released each.

**Fix.** A stored result [holds its operation type](reused-request-id-deletes-keys-of-another-tenant.md), and answers no other.

**Cost.** See that fix.

**Tests.** `cell.TestStoredResultAnswersOnlyItsOwnWrite`.
