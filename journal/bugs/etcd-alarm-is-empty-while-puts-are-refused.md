# `Alarm` was empty while puts failed with `ErrNoSpace`

**Found by.** Independent testing of the etcd API.

**Symptom.** The leader of a cell with two full followers listed no alarm.

**Cause.** A node listed only its own state.

**Fix.** It lists every live node whose pings carry the flag of a full node, as etcd lists all members.

**Cost.** `etcdctl endpoint health` reports the alarm on every endpoint.

**Test.** `TestEveryNodeListsFullFollowers`.
