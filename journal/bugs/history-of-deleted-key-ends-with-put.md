# The history of a deleted key ended with a put

**Found by.** Independent testing of feeds and retention at 7bd288b.

**Symptom.** A pinned key that was deleted more than a window ago looked live.

**Cause.** Only live versions were read at the pins and the floor.

**Fix.** If a key is absent or recreated at the next retained position, the history has a delete with version 0, at a revision where it was absent.
The same holds if the floor passes a reader between two pages.

**Cost and limits.** A reader that resumes at a collected position must [state whether the key existed](history-shows-delete-of-key-that-never-existed.md).

**Tests.** `TestKeyVersionsShowCollectedDeletes`, `TestWindowsAgainstModel`.
