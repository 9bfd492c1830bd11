# `verify` exited 2 while a replica moved

**Symptom.** `cutline verify` ended with exit code 2, which means invalid arguments.

**Cause**, from the source. The status has the newest membership that any replica reports, but a node checks the replica of a digest against its directory, which learns of a move later.
`verify` read a cell again only if a second status differed from the first. Both had the new replica, so it passed on the `INVALID` of the digest.

**Fix.** That error has the reason `NO_SUCH_REPLICA`. `verify` reads such a cell again, with delays that double and stay below `--timeout` in total. A replica that stays unlisted counts as unreachable (exit code 1).

**Test.** `cli.TestVerifyWaitsForDirectoryToListMovedReplica` on a scripted server, and `TestScanOfUnlistedReplicaHasItsReason` in the simulation.
