# Earlier lost intervals lacked their keys in doubt

**Found by.** Independent review of disaster recovery at ae64f4ee.

**Symptom and cause.** `Recover` reported `source_revision` and `keys_in_doubt` only for the last interval of a cell. After a further recovery, the [longer interval of those keys](key-in-doubt-makes-recovery-expire-later-pins.md) appeared to hold for all.

**Fix.** `RecoveryInterval` has both fields, and one function converts all intervals.

**Test.** `TestEarlierIntervalKeepsItsKeysInDoubt`.
