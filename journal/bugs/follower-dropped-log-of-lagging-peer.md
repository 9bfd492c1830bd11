# A follower dropped the entries that the other follower lacked

**Symptom.** Six regions of six machines ran at 110,000 requests/s per server, and some servers lost 15-25% of their CPU to their hosts. In five
minutes there were 314 elections and 74 copies of whole cells, and some cells accepted no write for 112 s. No answer was wrong.

**Cause.** A follower dropped applied entries after one to two seconds if all voters answered pings. A saturated node answers pings, but can be
seconds behind, and only its leader knew that. After an election the new leader therefore lacked the entries, and the lagging replica had to copy
hundreds of megabytes from a saturated node. Until then the majority depended on the former leader, which had lost its leadership for being slow.

**Fix.** The leader sends the index that all replicas have with each append, and a follower keeps the later entries, within the same memory limit
as the leader. The next five minutes on these machines had 48 elections and one copy. That run had a rate of 90,000, so the gain of the fix
alone is not measured.

**Test.** `TestNewLeaderSuppliesLaggingFollowerFromItsLog`.

**What remains.** The second run still had a write outage of 36 s, while two servers of one region had 18% and 29% steal. In traces of the first
run, the event loops of such nodes were idle for only 4-14% of the time, and their pollers went on accepting requests. Admission counts unanswered
operations, and does not look at the delay of the loops. Refusing clients, or giving up leaderships, when that delay grows was not built.
