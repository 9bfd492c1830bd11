# A resumed `changes` command omitted the end of a cut

**Found by** independent testing of feeds at 7bd288b.

**Symptom.** If a command stopped between the last write of a cut and its end, neither it nor its successor printed the marker.

**Cause.** The successor took the cut for an empty one.

**Fix.** A response has the field `incomplete`, which the first one sets for a token within a cut.

**Cost.** A new field in `ChangesResponse` and `ChangeBatch`.

**Tests.** `TestResumedChangesCommandMarksEndOfCut`.
