# A watch stalled at a split while the root was unreachable

**Symptom.** In `TestWatchContinuesWithoutRoot`, a watch on a node without a replica of the cell delivered nothing after the cell split.

**Cause.** The replica refused the poll, because it no longer owned the whole range. The node then asked its peers for the owner of the range's first
key. That key stays with the parent, so the answer held nothing new, and only the root's directory would have revealed the child.

**Fix.** A failed read of changes looks up the last key of its range.

**Test.** `TestWatchContinuesWithoutRoot`.
