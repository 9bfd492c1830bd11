# A checkpoint with a large manifest could not be copied

**Symptom.** Found by reading. A new or lagging replica of a very busy cell would never catch up: each copy would end with
"no response from the peer".

**Cause.** The manifest traveled in one message, and the transport drops a message above 64 MiB. A manifest held the retry results,
about 26 bytes for each write of up to 60 s, so about 43,000 writes per second to one cell can reach the limit.

**Fix.** The lease keeps the encoded manifest, and the receiver reads it in chunks of 1 MiB (`internal/consensus/multiraft/fetch.go`).
Large retry results have since moved to a file of their own, but nothing bounds the manifest of the root, which holds the
directory and the pinned cuts.

**Test.** `multiraft.TestFetchCopiesManifestOfAnySize` copies manifests above the message limit and around the chunk size, with
duplicated requests.
