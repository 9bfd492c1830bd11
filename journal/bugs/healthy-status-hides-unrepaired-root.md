# `status` had no warning while the root still counted a lost disk as a voter

**Found by** independent testing of replacements at ae64f4ee. Release 0.4 has it too.

**Symptom.** An operator who emptied one node after another, each after a healthy status, destroyed the majority of the root within five nodes.

**Cause.** The warning about a retired voter covered only cells, whose copies end before that of the root. Three procedures of the manual named only the cells.

**Fix.** The root has the same warning, and the procedures wait for it.

**Cost.** None.

**Test.** `TestStatusListsVotersOnRetiredDisks`.
