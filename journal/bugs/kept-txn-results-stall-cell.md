# A cell with many retry results stopped committing

- **Found by** independent testing of memory limits at 7bd288b.
- **Symptom.** Sixty transactions per second that each read 256 KiB stopped all writes of a healthy cell for up to a minute.
- **Cause.** A checkpoint was due after as many bytes as the retry results have. Followers drop appends 256 MiB after their last checkpoint, so only the timer ended the wait.
- **Fix.** The host starts a checkpoint at half of its own limit, whatever the schedule of the machine.
- **The same mistake.** After the results expired, the backlog limit fell below the size at which the next flush was due; both now use the current size. Puts also waited at the memory budget
  for flushes that nothing started. A cell with at least the mean unflushed history now flushes once the node's total exceeds its free budget, and 1/128 of the budget.
- **Cost.** Retry results above 128 MiB are rewritten more often. A node near its budget writes smaller history files.
- **Tests.** `TestCheckpointStartsBeforeAppendsAreDropped`, `TestFlushIsDueBeforeTheBacklogLimitOfASmallerState`, `TestMemoryPressureStartsAFlush`.
