# A get through an ended pin reported an existing key as absent

**Found by.** Independent testing of feeds at a6f3282a.

**Symptom.** `get --pin` exited 3 both for an absent key and for a pin whose TTL had ended.

**Cause.** The Go client gave the `NOT_FOUND` of the pin the class of an absent key. The protocol distinguishes them.

**Fix.** `Client.Get` reports an absent pin as `ErrExpired`, so `get` exits 7.

**Cost.** A program that expected `ErrNotFound` from a get through an absent pin sees `ErrExpired`.

**Test.** The last steps of the pin commands in `tests/cli_test.go`.
