# A restore ignored the default region of its source

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** Keys that the source kept in its default region arrived in another one, without a message.

**Cause.** A setting is restored only if the target lacks it, and `init` always sets a default region.

**Fix.** The region that `init` selects, the first by name, counts as not set, like its retention. The restore names each rule for which the target
keeps a different setting.

**Cost.** A restore can move the cells of its range. `--skip-rules` prevents that.

**Tests.** `tests.TestRestoreSetsRulesOnlyForItsKeys`.
