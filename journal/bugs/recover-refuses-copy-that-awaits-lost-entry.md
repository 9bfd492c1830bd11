# `recover` refused a group whose copy awaited a lost entry

- **Found by:** `TestDisastersAmongChanges`, in 1 of its first 72 seeds.
- **Symptom:** A node started on a copy of its directory, and another voter was lost half a second later. The root never had a leader again, and
  its recovery was refused because "a majority answers". A cell could get into the same state.
- **Cause:** An admitted copy supports no log that ends before the best one among the replies to its query. Only the lost voter had that entry. The plan
  compared the logs of the survivors, and did not know this floor.
- **Fix:** A replica reports its floor, and the plan counts its vote and its candidacy only for a log that reaches it.
- **Cost:** Two more numbers in the report of a replica.
- **Test:** `TestCopyThatAwaitsLostEntryIsRecovered`.
