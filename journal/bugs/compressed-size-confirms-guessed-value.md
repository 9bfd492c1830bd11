# Compressed sizes could confirm a guessed value under TLS

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** A page with a secret and a correct guess of it was smaller than one with a wrong guess.

**Cause.** Scan pages, peer frames, entries with row batches and history blocks each compressed the values of several writers together. History files travel as they are
in a replica copy, and `pin list` reports their size.

**Fix.** A node with TLS compresses none of them. It still reads all compressed forms. Compressing each value alone was rejected: values of a few hundred bytes
gain little, and one value can hold both a secret and a guess.

**Cost.** By the [earlier measurements](../compression.md) of the control-plane workload, history files and replica copies grow from 143 to 232 bytes a key, and scan pages from 147 to 278
bytes a row. Traffic between regions and the WAL of imports grow too; those were not measured. The sizing rule already assumes incompressible values. Files that are already
compressed stay so until they are merged or collected.

**Tests.** `grpcapi.TestScanIsNotCompressedUnderTLS`, `transport.TestFramesAreNotCompressedUnderTLS`, `tests.TestEntriesAndHistoryAreCompressedOnlyWithoutTLS`.
