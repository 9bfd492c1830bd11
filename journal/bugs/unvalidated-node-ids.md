# Node IDs from a peer and from a bootstrap request were not validated

**Symptoms.** Both were found by reading the code.

- The leader hint in a reply was used as an index into the gateway's links, which grow to that index. A hint of 2^32 - 1
  would exhaust the memory.
- `Bootstrap` accepted a membership that lists one node twice. A node has one replica per group, so that membership
  counts a voter that cannot exist, and it is stored durably.

**Cause.** The decoders checked the encoding, but not these values.

**Fix.** A hint that the directory does not know is dropped, and `directory.Decode` rejects a repeated node.

**Tests.** `TestUnknownLeaderHintIsIgnored`, `FuzzHandleReplies`, `TestDecodeRejectsInvalidDirectories` and `FuzzDecode`.
