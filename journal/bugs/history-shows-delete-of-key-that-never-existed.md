# The history of a key began with a delete that nobody had made

**Found by** a run of `TestRandomFaults` with seed 1201809 at 493c29e1, and for calls with `after_revision` by independent testing of release 0.5.

**Symptom.** A history that was read during a merge showed a collected delete 11 s before the first put of its key. After collection, `History` with an old
`after_revision` returned a delete of a key that nobody had written.

**Cause.** A page can start at a position whose state has been collected. If the key is absent at the next retained position, a replica cannot tell a key that was deleted from one that
did not exist, and assumes a delete. Release 0.5 removed that delete only where the serving node had sent the previous changes itself.

**Fix.** The serving node passes a collected delete on only if the key is known to have existed. It knows that from the changes that it has sent, from `key_existed` of the request,
or from the replica, which gives the tombstone the create revision of the deleted row if it has that row. Otherwise the call fails as `EXPIRED`.

| Option | Result |
| --- | --- |
| Omit an assumed delete | A reader that resumes after a put can end with that put, although the key is deleted. |
| A field for a gap in the response | Existing clients ignore it, with the same result. |
| Fail every call after a collected position | A resumed history of a key with pinned versions would nearly always fail. |
| `key_existed`, and `EXPIRED` without it | Chosen. The format of a page is unchanged, so it needs no feature level. A replica of 0.5 proves no delete, which can only cause `EXPIRED`. |

**Other sources of deletes.** The export of a merge writes tombstones at pinned positions and at the floor. Feeds read only above the floor, so they return none of those.

**Cost.** None.

**Tests.** `feed.TestHistoryHasCollectedDeleteOnlyAfterPut`, `feed.TestResumedHistoryStartsOnlyWithCertainDelete`, `history.TestOnlyProvenTombstoneHasCreateRevision`,
`client.TestResumedHistoryStatesWhetherKeyExisted`.
