# A slow revert replaced a live key by an expired row

**Found by.** Independent testing of backups and reverts at a6f3282a.

**Symptom.** Under a rate limit, a revert wrote a row 15 s after its deadline, and so deleted a permanent key.

**Cause.** The time was read once for each page, and the cell accepts a deadline in the past.

**Fix.** Each round reads the time. The put has a request ID and a deadline below that of its row, which the cell checks in apply. After an unknown outcome the key is read, and that read counts only if its revision is above the deadline.

**Rejected.** Refusing a past `expires_at` in apply: a part of a transaction would pass its Prepare and fail its Resolve.

**Cost.** A put that arrives late costs a read.

**Tests.** `TestRowIsNotRestoredAfterItsDeadline`.
