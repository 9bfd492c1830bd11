# The etcd watches of a client resumed one round trip between regions at a time

**Found by** independent testing of the etcd API at d36e7cb.

**Symptom.** After a graceful stop of its node, the last of a client's 200 local watches delivered its event 24 s late. In six regions, 8 clients of kube-apiserver completed 148 consistent lists in 20 s,
against 1,599 at 7437957.

**Cause.** The [wait that orders headers](etcd-header-omits-write-to-other-cell.md) also ran for each creation, cancellation and progress request, on the only goroutine of the stream. clientv3 resumes its watches in turn.

**Fix.** In a cluster of several regions, a cancellation and a watch with a start get the revision of the member, as in etcd. A progress request waits on a timer, and does not block its stream.

**Cost.** Those two headers can be stale. Each watch without a start still takes a round trip, in turn.

**Test.** `TestEtcdWatchesResumeWithoutRoundTripToOtherRegions`.
