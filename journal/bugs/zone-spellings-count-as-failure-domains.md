# The zones `a`, `A` and `a ` counted as three failure domains

**Found by** independent testing of release 0.5.

**Symptom.** `init` accepted three such nodes, so one real zone held every copy. A node could also join the region `R00` beside `r00`, and be the mirror of its cells.
A restore took `r00` as missing in a cluster with `R00`, and placed its keys by other rules.

**Cause.** Names were compared only as bytes.

**Fix.** Package `location` folds case and Unicode form, and removes white space and invisible characters. `init`, a join and `dev add-node` refuse a new spelling of a region, or of a zone in the same region.
A rule cannot use two spellings of a region, and a restore takes the spelling of its target. The status warns of existing conflicts. A spelling that a member already has can still join, so such a cluster can replace its nodes.

| Option | Result |
| --- | --- |
| Count the spellings as one zone | An existing cluster could suddenly have too few zones for its rules, and nodes of two releases would place replicas differently. |
| Allow only lower case without spaces | Existing clusters with names such as `US East` could not grow. |
| Refuse the join when its entry is applied | It changes the result of released logs, so it needs a feature level, and protects no cluster before that. |
| Refuse it on the root leader, against the directory and its pending joins | Chosen. |

**Limit.** Two spellings of a new name can both join if a root leader of release 0.5 admits one, or if the first is still uncommitted after a timeout or an election. The status then warns.

**Tests.** `TestInitRefusesSpellingsOfOneZone`, `TestJoinRefusesSecondSpelling`, `TestRestoreUsesSpellingOfTargetRegion`, `root.TestChangesAddNoSecondSpelling`, `health.TestSecondSpellingsCauseWarnings`.
