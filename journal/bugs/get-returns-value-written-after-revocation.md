# A waiting read returned a value that was written after the revocation

**Found by.** Independent testing of access control and extreme input at 7bd288b.

**Symptom.** A `Get` at a future cut returned a secret that was put 20 s after the deletion of the reader's grant.

**Cause.** Unary calls and operations were checked only before their wait.

**Fix.** A unary read is checked and filtered again after its handler. So is the result of an operation, if its caller has lost a right
meanwhile. A stream does not keep its operations, so it withholds the results of all that were running, and the client's retries are
checked. The result of a write that shows data becomes `OUTCOME_UNKNOWN`, because a denial would promise that it had no effect. The root
checks the author of a pin, a schedule or a rule when it applies the change.

A write that was admitted before the revocation may still take effect, as a concurrent one.

**Cost.** One comparison for each result under TLS, and one retry of a principal's running streamed operations when it loses a grant.

**Tests.** `grpcapi.TestRevocationWithholdsPendingAnswers`, `state.TestChangeOfRevokedAuthorIsDenied`.
