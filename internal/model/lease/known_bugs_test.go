package lease

import "testing"

// 33a7810 accepted this key from users. Feeds omit every key for which IsKey is true.
func TestKnownBugUserKeyOfEarlierReleaseCountsAsLease(t *testing.T) {
	if key := "~cutline/leases/0123456789abcdef"; !IsKey([]byte(key)) {
		t.Fatalf("IsKey(%q) is false, so the bug is fixed", key)
	}
}
