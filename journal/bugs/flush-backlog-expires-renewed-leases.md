# A cell with a flush backlog refused renewals, and then expired their leases

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** With slow flushes and heavy puts, 11 to 20 of 30 sessions expired.

**Cause.** The limit of unflushed history applied to renewals, while advance entries kept the TTLs running.

**Fix.** Renewals have twice the limits of the flush backlog and of the write queue, so only renewals can use up their reserve.

**Cost.** A flood of renewals can double the memory of both.

**Test.** `TestRenewalIsAdmittedDuringFlushBacklog`.
