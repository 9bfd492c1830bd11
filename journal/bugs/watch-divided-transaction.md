# A watch divided a transaction without saying so

**Symptom.** A transaction above 2 MiB arrived in several updates, so a cache that applied each update showed a part of it.

**Fix.** Such updates have `incomplete` set. The cursors of a resumed watch do not show that it is within a revision, so the token
carries that revision in the field for a cut number, which was always 0 for a watch. Older tokens stay valid.

The Go client does not join the parts, because a delete of 10,000 keys with their previous rows can have 10 GiB.

**Test.** `tests.TestWatchMarksPartsOfLargeTransaction`.
