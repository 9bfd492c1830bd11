package replica

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

func TestLeaseRecordNeedsNoCurrentDeadline(t *testing.T) {
	if hasDeadline(&cutlinev1.Row{Key: lease.BuildKey(1), Lease: 1, ExpiresAt: 1}) {
		t.Error("a lagging replica refuses the record of a lease")
	}
	if !hasDeadline(&cutlinev1.Row{Key: []byte("key"), ExpiresAt: 1}) {
		t.Error("a lagging replica accepts a row with a TTL")
	}
}
