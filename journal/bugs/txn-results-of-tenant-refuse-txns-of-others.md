# The transaction results of one tenant refused the transactions of all others

**Found by.** A lead of the independent testing of access control at a6f3282a.

**Symptom.** With a memory budget of 128 MiB, 164 transactions that each read 200 KiB made the nodes refuse the small transaction of another tenant.

**Cause.** Large results may fill only half of their account. But at low load each transaction got 256 KiB of spare cost limit, and so did not count as large.

**Fix.** No transaction gets that spare limit once the account is half full. Results of up to 2 KiB, or of the size of their request up to 64 KiB, can still
fill the other half. That is open: a share for each principal needs the principal of each result on every replica.

**Cost.** While the account is half full, a transaction with a larger result is refused, as documented.

**Test.** `TestLargeTxnResultsLeaveMemoryToSmallOnes`. `TestKnownBugSmallTxnResultsRefuseTxnsOfOthers` shows the open part.
