# `recover` refused a group that could never elect a leader

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** One disk was lost, one replica was corrupt, and the intact one was behind the corrupt checkpoint. The cell had no leader, and `recover`
  exited 4. A unit test showed the same for the root.
- **Cause:** The plan asked only for a majority of answers, and for any voter with data.
- **Fix:** A group has a majority only if a voter can win its votes, and has data or can copy a checkpoint that its log continues. A corrupt voter
  that can repair itself therefore still prevents a needless loss.
- **Cost:** Two more numbers in the report of a replica.
- **Test:** `TestCorruptVoterNeedsRecoveryOnlyIfItCannotCopyCheckpoint`.
