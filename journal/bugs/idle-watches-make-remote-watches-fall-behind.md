# Overlapping watches made all watches of a remote cell fall behind

**Found by** independent testing of feeds at a30d092.

**Symptom.** With 2,048 watches of an idle key and 200 KB/s of puts to other keys of its cell, 70 ms away, every watch of that cell on that node fell behind by 0.5 s per second, and then expired.

**Cause.** The shared poll of a cell shrank its pages by the number of watches of the most watched key, down to 8 KiB, to bound the work for one page. It has one page in flight.

**Fix.** The poll reads full pages. One round distributes them up to a bound on the bytes that actually match, and keeps the remainder for the next rounds.

**Cost.** With more than 16 watches of one key, each change is decoded and looked up twice, and the poll of a cell can hold one page between its rounds.

**Tests.** `TestOverlappingWatchesKeepUpWithRemoteCell` and `TestSplitOffEndsPageWithRevision`.
