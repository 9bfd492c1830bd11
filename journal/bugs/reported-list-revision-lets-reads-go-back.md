# A bounded list reported the revision of its oldest page

Found by independent testing of the clients at a6f3282a. A list with that revision as its minimum went back in time in 86 of 100 rounds.

**Cause.** One number served as the next minimum, which needs the highest page, and as the revision of each page.

**Fix.** `ReportRevision` stores the highest revision. `ReportPageRevision` stores that of each page, which the command prints.

**Cost.** A program that starts a watch after a list must take the lowest page revision itself.

**Test.** `TestListReportsHighestRevisionAndThatOfEachPage`.
