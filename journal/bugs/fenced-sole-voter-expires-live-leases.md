# A fenced sole voter expired live leases

**Found by** independent testing of the open leads at d9c6eaa.

**Symptom.** The source of an earlier recovery returned and was fenced. 20 s later it deleted the key of a lock whose lease was being renewed.

**Cause.** A sole voter passes its own quorum check, so it kept leading and committing.

**Fix.** See [recovered-cell-acknowledged-from-one-disk](recovered-cell-acknowledged-from-one-disk.md): it proposes nothing, and a fence deposes it.

**Cost.** None beyond that.

**Tests.** The script `fence/sole_voter`.
