# A backup took its settings from an isolated node

**Found by.** A lead of independent testing of restores.

**Symptom.** `backup --as-of` through an isolated first endpoint had unconfirmed settings, and no pin schedules if that node lacked a root replica, although other endpoints were healthy. It named the omission.

**Cause.** A node answers `GetSettings` without the root, so the client saw no failure.

**Fix.** The backup tries the endpoints until one has a majority of the root, and takes the grants from the same node.

**Cost.** A backup without the root takes up to one timeout longer.

**Test.** `bulk.TestBackupTakesSettingsFromEndpointThatReachesRoot`.
