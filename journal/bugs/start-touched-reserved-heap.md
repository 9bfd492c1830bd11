# Some starts made 2 GiB resident

**Symptom.** Of 132 starts of a node with `--memory-budget 64MiB`, 3 had a peak resident size of about 2,100 MiB before any large request.
Their peers had about 50 to 70 MiB.

**Cause.** `reserveHugeHeap` allocates 2 GiB only to advise huge pages for those addresses. The runtime skips clearing an allocation whose
pages are all new. If it starts on a page that a collection has just freed, the runtime clears all of it.

**Fix.** The reservation uses `strings.Builder.Grow`, which does not clear.

**Test.** `TestReservationTouchesNoPages` in `internal/server/heap`. Its first version reserved twice, and passed without the fix: the first
reservation returns its pages to the kernel. It now frees a buffer with a plain collection first.
