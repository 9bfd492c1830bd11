# The log that two nodes kept for a third exceeded their documented memory

**Found by** independent testing of consensus at a6f3282a. With values of 520 KiB, the survivors reached 2.4 GiB instead of at most 2 GiB.

**Cause.** The limit of 1 GiB counts the bytes of entries, but each of those entries occupied a chunk of 1 MiB.

**Fix.** An entry above a quarter of a chunk has its own allocation, so at most a quarter of a chunk is unused. Counting whole chunks was rejected, because an entry has no fixed share of one.

**Not changed.** A cell returns a borrowed allowance only at its next checkpoint, and copies have a second budget. Twelve cells that were busy in turn peaked at 1.9 GiB. Copies were not measured.

**Cost.** Entries above 256 KiB become garbage instead of being reused.

**Test.** `TestChunksExceedTheirEntriesByAtMostAThird`.
