# History omitted pinned versions without the root

**Found by.** Independent testing of feeds and retention at 7bd288b.

**Symptom.** After a restart in a partition, `history` exited 0 without a pinned version.

**Cause.** Pins are only in memory, and the read replaced the unknown floor with the oldest gapless position.

**Fix.** A replica whose files were collected beyond its known floor refuses, and the gateway tries another.

**Cost and limits.** `history` is refused if no replica of such a cell has reached the root since its start.

**Tests.** `TestWindowsAgainstModel`.
