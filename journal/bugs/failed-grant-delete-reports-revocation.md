# The deletion of an absent grant was reported as a revocation

**Found by.** Independent testing of access control at cc53fd0.

**Symptom.** While a root replica was down, `grant delete` with a mistyped name said that the root had revoked the grant. The principal kept its access.

**Cause.** The request might have repeated an unconfirmed deletion, so it got the error of that one instead of `NOT_FOUND`.

**Fix.** The error starts with the answer of the root, and says that the attempt has changed nothing. Its code stays `OUTCOME_UNKNOWN`, because `NOT_FOUND` promises that no recovery brings the grant back.

**Cost.** None.

**Test.** `TestRevocationIsAcknowledgedOnlyOnceNoRecoveryUndoesIt`.
