# A root that returned without the only surviving zone acknowledged changes

**Found by.** The review of [an earlier fix](restarted-root-majority-acknowledges-dropped-changes.md), which had left this case open.

**Symptom.** The root was recovered on one zone. Its lost majority restarted in isolation, and acknowledged pins and rules that were dropped when they met.

**Cause.** The gate excused one silent zone, because nothing else let three nodes change a setting after a power loss that one did not survive. It also awaited only the current
root replicas, and the superseded root replaces a silent one after `--replace-after`.

**Fix.** The gate excuses no zone. The directory marks each node that loses a root replica (`IsFormerRootNode`), and the gate awaits those too, so neither a replacement nor a further
restart ends it. The way out is `recover --root --stopped NODES` without `--accept-data-loss`, which the refusal prints. It starts no epoch. A decommission needs a spare zone, and so was not enough.

**Rejected.** Replacing no root replica during the doubt leaves the root degraded after a tolerated fault. Awaiting every node lets any dead machine of a thousand block the settings.

**Cost.** After a restart of all running nodes while a present or former node of the root is down, settings are refused until it returns, is decommissioned or is confirmed as stopped.
The confirmation is in memory, and passes between root replicas, so only another such restart needs it again. One new field of the directory, from `FeatureLevelCorrectedApply` on.

**A second cause.** A node that was down during a move of a root replica awaited only the earlier replicas, and then told the root that there was no recovery. Each reply now names
the generation of the root membership, and a node concludes nothing from an older directory. The directories record a new replica within about 500 ms; one that is younger than that is not awaited.

**Tests.** `TestRootThatReturnsWithoutOnlySurvivingZoneAcknowledgesNoChange`, `TestRootThatReplacesOnlySurvivorAcknowledgesNoChange`, `TestRootAcceptsChangesAfterRestartsWithoutOneNode`,
`TestNodeWithOutdatedRootMembershipDoesNotOpenSupersededRoot`, `tests.TestRestartedRootRefusesChangesUntilSilentZoneIsConfirmed`.
