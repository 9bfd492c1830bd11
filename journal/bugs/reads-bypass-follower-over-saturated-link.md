# Reads left a lagging follower over the link that made it lag

- **Found by:** `TestGetsLeaveFollowerWithWithheldEntries` on 6 nodes. It had been moved to 12 nodes instead of a fix.
- **Symptom:** The p99 of gets was 505 to 661 ms in 4 of 12 seeds, against a bound of 500.
- **Cause:** A follower that was far behind sent its gets to the leader whenever the last ping had been fast, and their results filled the narrow link again.
  It also took gets back each time that it reached an earlier commit index, and needed 250 ms or more to find that it was still far behind.
- **Fix:** Such gets go to another follower first. For 2 s after a follower was far behind, one late read makes it so again.
- **Failed attempt:** The second change alone fixed only the forwarded gets; 5 of 18 seeds still failed.
- **Cost:** A get on a follower that is far behind takes one more round trip, from the other follower to the leader.
- **Test:** The same, on 6 and 12 nodes. The p99 is at most 79 ms in 18 seeds.
