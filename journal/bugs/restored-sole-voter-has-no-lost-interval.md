# A confirmed copy of an only voter got no lost interval

**Found by** independent testing of the [fix that recovers such a copy](confirmed-copy-of-sole-voter-never-serves.md).

**Symptom.** `cut wait` confirmed a put from after the copy, a get as of it returned the earlier value, and etcd revisions were issued again.

**Cause.** The copy is admitted once it is named as the source. As the only voter of its earlier epoch it then elected itself, and committed entries above the planned end of the interval before it started the new epoch.

**Fix.** A copy that is the source of an epoch does not campaign until it has started that epoch.

**Cost.** None.

**Test.** `TestConfirmedCopyOfOnlyVoterIsRecovered`.
