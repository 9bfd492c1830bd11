# A healthy cache of several regions refused reads at a bound of 3 s

**Found by** independent testing of clients at a6f3282a. The age reached 3.6 s without a fault.

**Causes.** All those refusals came directly after `NewCache`. Its load had taken nearly 3 s, and it returned before the watch had reached a later probe. Separately, a cache of idle cells aged to 2.7 s, and to 3.7 s with one region 0.9 s ahead: it waited for the periodic advance of each cell, and then for the periodic progress of its watch.

**Fix.** After a load that leaves less than 2.5 s of the bound, `NewCache` waits for a later probe. A cache with a bound below 5 s sets `frequent_progress` on its watch, for which the node advances idle cells and reports at once. With the same offset, the age reached 1.8 s.

**Rejected.** An advance by the client to the highest revision of its probe waits for the clock of its node, and leaves the delay of the progress.

**Cost.** Up to four entries a second in each idle cell, for each node that serves such a cache. The offset still adds to the age, because the copy has one revision for all cells.

**Tests.** `TestNewCacheWaitsForItsWatchAfterLongLoad`, `TestFrequentProgressFollowsTimeOfNode`.
