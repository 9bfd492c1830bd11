# An as-reported feed rejected its own token during an upgrade

**Found by** independent testing at a6f3282a.

**Symptom.** `changes --as-reported` ended with `resume_token is damaged` when it moved from a node of 0.3 to an upgraded one.

**Cause.** 0.3 ignores the view, and has only the tokens of the default view.

**Fix.** An as-reported feed issues such tokens until the feature level permits declarations, and accepts them while no prefix is declared.
Both views are equal until then.

**Cost.** A token from before the end of the upgrade is refused once a prefix is declared. The consumer then resumes by its cut number.

**Test.** `TestAsReportedFeedResumesDuringUpgrade`.

**Later.** With [0.5 as the oldest peer](../minimum-release.md), this case cannot occur, and its code and test are gone.
