# A restore with `CONFIRM_COPY` destroyed a pin from just before the copies

Found by independent testing of the [fix for confirmed copies](confirmed-copy-gives-cuts-second-meaning.md), which introduced it. The pin was listed, but its reads were expired.

**Cause.** The interval started at the commit index of the source, which is stored only with later entries.

**Fix.** All voters answer, so an entry that ends the logs of a majority in its own term is committed. The command tells the replicas before it selects a source.

**Cost.** One more round of calls and inspections.

**Test.** `TestConfirmedCopiesKeepPinFromJustBeforeTheirStop`.
