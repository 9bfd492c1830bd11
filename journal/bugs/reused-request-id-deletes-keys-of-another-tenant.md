# A reused request ID deleted the keys of another tenant

**Found by.** Independent testing of access control and extreme input at 7bd288b.

**Symptom.** A principal revoked its own lease and another's with one request ID and deadline. The second call got the stored result of the
first, and deleted the keys of the other lease. Likewise, a delete returned the success of a put.

**Cause.** A cell found stored results, and its leader matched waiting attempts, by request ID and deadline alone.

**Fix.** Each result holds a fingerprint: the operation type and a digest of the key, the conditions and the value. For a revocation the
digest is the lease ID itself. Another write with that ID and deadline is `INVALID`. `after_revision` and lease checks are not covered,
because they differ between attempts.

Hashing the target into the request ID on the receiving node was rejected without a trial: during an upgrade, two attempts of one write
would get different IDs, and both execute.

**Cost.** A result takes 48 bytes of memory instead of 40, and 9 more in a checkpoint. Each replica hashes each command; that was not
measured. Commands have a new flag, which needs `FeatureLevelStrictApply`, so a cluster is protected once all nodes are upgraded and its
earlier results have expired (60 s).

**Tests.** `cell.TestStoredResultAnswersOnlyItsOwnWrite`, `cell.TestRetryWithRenewedFieldsGetsStoredResult`,
`replica.TestWaitingWriteDoesNotGetOutcomeOfAnotherWithItsRequestID`.
