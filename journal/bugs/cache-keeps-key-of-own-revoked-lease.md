# After `RevokeLease`, a cache returned a key that its client had attached with an unknown outcome

Found by independent testing of open leads at a6f3282a. A leased put was canceled in flight, and the cache showed its key after the revocation.

**Cause.** The client recorded the keys of a leased write only with the revision of a response.

**Fix.** It marks them as leased before it sends the write.

**Cost.** A refused leased write also makes the next revocation count for its keys.

**Test.** `TestRevocationCoversLeasedWriteWithUnknownOutcome`.
