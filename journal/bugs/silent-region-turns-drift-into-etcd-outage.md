# Beside a silent region, the drift of one node failed its etcd calls

**Found by.** Independent testing of the etcd API at 8663d7a. A regression of the [surveys](etcd-header-omits-write-to-other-cell.md).

**Symptom.** While a region was cut off, the clocks of another node gained 4 s. Its cluster time stayed correct, but its etcd calls failed with `FAILED_PRECONDITION`.

**Cause.** The measurement of a silent clock is relative to the elapsed time of the surveyor, and does not expire. Each correction of the surveyor appeared as a lead of that clock.

**Fix.** A node lowers the measurements of silent peers by each amount by which its regional peers slow it down. It does not while its whole region slows down, because that
lead may precede the measurement. Steps forward are not applied either: the silent region may have missed them.

**What remains.** A region that was over 3 s ahead when it fell silent fails the etcd calls of the others until it answers or its cells are recovered. a30d092 forgot it after a minute.
A stopped region cannot be told from one that still acknowledges writes, and forgetting that one gave headers below its writes. The wrong answer is worse than the refusal, so the
refusal stays (`TestKnownBugSilentRegionThatWasAheadFailsSurveys`).

**Test.** `TestDriftOfSurveyorDoesNotMoveSilentRegion`.
