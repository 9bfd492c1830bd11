# A client's write preceded a cut that it had received

**Found by** independent testing of the clients at 7bd288b.

**Symptom.** After `WaitForCut`, a put to another cell got a revision 0.89 s below the awaited write.

**Cause.** The client observed only a cut's watermark, and of a scan only the live rows.

**Fix.** It observes every returned position and the awaited revision. Scans and digests return their highest position in the response header
`cutline-position`, which covers deletes.

**Cost.** One response header.

**Tests.** `TestClientObservesPositionsOfCutsAndSnapshots`.
