# Uploads that stalled within a frame held the share of their principal without a timeout

**Found by** independent testing of storage and overload at 7ced745.

**Symptom.** A proxy stalled 130 puts of 1 MiB to each node. Every large put of another client of that principal then timed out, as did the gets behind it, also 70 s later.

**Cause.** A frame [reserves its announced length](burst-of-large-frames-collapses-on-input-share.md), and nothing ended a connection that made no progress.

**Fix.** A connection that holds a reservation is closed once it has stalled for 2 s, and only while the node refuses another reservation. Time in which the node
does not read the connection counts only if its client receives no output either.

**Cost and limits.** A client that is silent for 2 s during such contention must send its frame again. A client that keeps sending, however slowly, keeps its reservation.
Stalled connections are admitted and closed one share at a time, so each further share of them delays a healthy frame by up to 2 s.

**Test.** `stream.TestStalledFrameLosesReservationOnlyWhileAnotherWaits`.
