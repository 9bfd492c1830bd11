# With voters across regions, one failover ended sessions of 3 s

**Found by** independent testing of leases at a6f3282a. A pause of the leader ended 4 or 5 of 50 sessions, although renewals resumed after 1.7 s.

**Causes.** A renewal across regions takes 0.3 s, and the failover could interrupt one, which left 1.7 s of the TTL. The client also cancelled an attempt after half of that, and repeated it on a node that needed until 2.3 s to find the new leader.

**Fix.** A session renews earlier if its TTL leaves less than 2 s plus twice the duration of its last renewal. An attempt of a session or of the check of a lock continues while the next one starts.

**Failed attempt.** Earlier renewals alone lost 24 to 34 of 50 sessions in about every third pause, because all had moved to the slower node by then.

**Cost.** A session of 2 to about 4 s with slow renewals renews up to twice as often. No session can outlast an outage as long as its TTL, so the manual now asks for 6 s where the loss of a region stops renewals for 3 s.

**Tests.** `TestShortSessionOutlastsFailoverAcrossRegions`, `TestAttemptOfLockCheckOutlastsStartOfNext`.
