# A watch divided a transaction of 1 to 2 MiB

- **Found by:** independent testing of the feed fixes. It was a regression of 8dc9ca0, and in no release.
- **Symptom:** A transaction of 1,200 KiB arrived in two updates, although one of up to 2 MiB is promised in one.
- **Cause:** A small page ends after 1 MiB of a revision, and the cursor delivered each part when it arrived.
- **Fix:** A cursor extends a page by further parts until it has the whole revision or `maxRevisionBytes` of it. Each part has its own timeout.
  A cursor that leaves the shared poll for such a revision keeps the replica that answered, instead of returning to one whose link still carries a timed-out page.
- **Failed attempt:** Parts of 2.5 MiB made `TestSlowWatchAdvancesThroughLargeRevision` fail.
- **Cost:** The first update of a larger revision waits for up to three small parts instead of one, and a failure among them repeats all.
  The Go client leaves a node after 4 s without progress, so the link between the nodes needs about 0.75 MiB/s for such a revision (calculated).
- **Test:** `TestFirstPageOfWatchHoldsWholeTransaction`.
