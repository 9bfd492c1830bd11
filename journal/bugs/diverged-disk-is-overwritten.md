# The only copy of writes was overwritten after a rollback that no witness saw

**Found by.** A review of the documented limits at a6f3282a; then reproduced on real nodes.

**Symptom.** A and B acknowledged writes while C was down. B was rolled back in place, and served with C. When A returned, it followed their leader, and no node
kept those writes. An intact disk that met a witness of its older copy was deleted once it was replaced.

**Cause.** Raft acknowledges the committed part of a log without comparing terms. Abandoned data was always deleted, although a disk cannot tell whether it or
the other history is the rolled-back one.

**Fix.** A replica compares each append with its committed entries. It is fenced if the leader has committed a different one, so `recover` or its removal moves
it to `fenced/`. A disk that lacks a start which a witness has seen keeps its checkpoints and its WAL in `fenced/` once it is replaced, unless its replacement
needs that space. The rollback itself [stays undetectable](block-rollback-without-witness.md), and so does a conflict in entries that the replica did not know
to be committed.

**Cost.** After such a rollback, a group of three can need `recover` where it would have served the older state. A disk that was rolled back past a restart
leaves a directory for the operator to delete.

**Test.** `testdata/scripts/fence/diverged_log` of package `multiraft`, `TestDiskWithDivergedHistoryIsKept`.
