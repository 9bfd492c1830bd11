# LeaseTimeToLive returned keys that the lease never had together

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** With over 1 MiB of keys, 60 of 166 responses had both or neither of two keys that exclude each other.

**Cause.** Attachments have no history, and the node joined pages of different revisions.

**Fix.** The node corrects the keys by the events between the first and the last page. Starting again would never end in a busy namespace. `LeaseLeases` had the same mistake above 16,384 leases. No event records those, so its later pages read the native history as of the first.

**Cost.** Such a call also reads those events.

**Test.** `etcdapi.TestKeysOfLeaseAreThoseOfOneRevision`, `etcdapi.TestListOfLeasesIsThatOfOneMoment`.
