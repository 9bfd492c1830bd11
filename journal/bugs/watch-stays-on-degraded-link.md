# A watch stayed on an endpoint whose link had degraded

**Found by.** Independent testing of streams at 1587443.

**Symptom.** With 8 KB/s from one of three endpoints, a watch fell behind without end. The client of a30d092 left after 4 s.

**Cause.** [The wait for queued data](concurrent-streams-time-out-on-slow-link.md) could not tell the link of the client from that of one endpoint.

**Fix.** During that wait, a copy of the watch runs on one other endpoint at a time, for 2 s. The watch moves if the copy catches up, or gets a full response at four times the rate.
Any progress of the copy would not do: a small first page passes every link, and each move discards a partial response.

**Cost.** Probes take a part of a slow link of the client. Their interval doubles up to a minute.

**What remains.** A watch that gets a response at least every 4 s stays, as before. Scans and change feeds do not move while data arrives. In a30d092 they did not either, but timed out.

**Tests.** `TestStalledWatchMovesToEndpointWithFasterLink`, `TestStalledWatchStaysWithoutEvidenceOfFasterLink`.
