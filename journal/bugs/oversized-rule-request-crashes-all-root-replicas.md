# Oversized rule requests crashed the root after each restart

**Found by.** Independent testing of access control and extreme input at 7bd288b.

**Symptom.** Each `DeleteRule` with a prefix of 2 MiB added 9 MiB to every root replica, and to its checkpoints.

**Cause.** The request was proposed unvalidated, and the root kept its error, which quoted the prefix, for 1,024 further changes.

**Fix.** [Every field is bounded](long-replica-name-exhausts-node-memory.md) before it is proposed. The root abbreviates a stored error to 1
KiB when it applies an entry and when it loads a checkpoint, which repairs an affected cluster. No decision depends on that text, so this
needs no feature level.

**Cost.** A rule has at most 64 mirror regions.

**Tests.** `grpcapi.TestEveryFieldIsBoundedBeforeItsHandler`, `state.TestStoredErrorsAreBounded`.
