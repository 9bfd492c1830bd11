# The transaction results of one tenant refused the transactions of all others

**Found by.** A lead of the independent testing of access control at a6f3282a.

**Symptom.** With a memory budget of 128 MiB, 164 transactions that each read 200 KiB made the nodes refuse the small transaction of another tenant.

**Cause.** Large results may fill only half of their account. But at low load each transaction got 256 KiB of spare cost limit, and so did not count as large.
Small results could fill the other half, because the account knew no principals. So could the results of etcd writes and of revocations, which it counted but never refused.

**Fix.** No transaction gets that spare limit once the account is half full. Every replica notes the principal of each result that it applies, and a principal
may hold three quarters of what the others leave, or half with a large transaction. The results from a checkpoint, a split or a merge have no principal, and
count as one more. Results that no leader reserves count only against the memory budget.

**Cost.** A cluster under TLS with one busy principal refuses its transactions a quarter earlier. No format changes.

**Test.** `TestLargeTxnResultsLeaveMemoryToSmallOnes`, `TestTxnResultsOfOnePrincipalLeaveMemoryToOthers` and `TestOnlyTxnResultsAreChargedUntilTheirDeadline`.
