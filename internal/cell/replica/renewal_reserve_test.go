package replica

import (
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

func TestRenewalIsAdmittedDuringFlushBacklog(t *testing.T) {
	f := newFixture(t)
	// The range of the default replica has no leases.
	f.replica.Close()
	manifest := checkpoint.Manifest{State: NewInitialState(directory.Cell{})}
	f.startReplica(checkpoint.Create(f.fs, storePath+"-leases", manifest))
	key, arguments := string(lease.BuildKey(7)), string((&lease.Arguments{ID: 7, TTL: 1e6}).Encode())
	f.commitWrite(f.newWrite(cutlinev1.OperationGrantLease, key, arguments))
	value := strings.Repeat("v", cutlinev1.MaxValueBytes)
	for f.replica.checkWrite(f.newPut("key", value)) == nil {
		f.commitWrite(f.newPut("key", value))
	}
	if result := f.commitWrite(f.newWrite(cutlinev1.OperationRenewLease, key, arguments)); result.Error != nil {
		t.Fatal(result.Error)
	}
}
