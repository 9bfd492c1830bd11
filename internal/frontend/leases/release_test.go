package leases

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// staleGateway knows of no split.
type staleGateway struct {
	scriptedGateway
	clusterTime int64
}

func (*staleGateway) ListBoundaries(keyspace.Range) [][]byte { return nil }
func (g *staleGateway) GetClusterTime() int64                { return g.clusterTime }

func newEmptyDirectory() *directory.Directory { return new(directory.Directory) }

func newScriptedService(clusterTime int64, results ...*cutlinev1.Result) *Service {
	return NewService(Config{
		Gateway:      &staleGateway{scriptedGateway{results: results}, clusterTime},
		GetDirectory: newEmptyDirectory,
		GetElapsed:   func() time.Duration { return 0 },
	})
}

func TestRevocationCoversEveryCellOfUnknownSplit(t *testing.T) {
	ended := lease.Lease{TTL: 1, EndRevision: 1}
	ended.AddKey([]byte("a"), keyspace.Range{})
	ended.AddKey([]byte("z"), keyspace.Range{})
	service := newScriptedService(0,
		&cutlinev1.Result{Revision: 1, Row: &cutlinev1.Row{Value: ended.AppendEncoding(nil)}},
		&cutlinev1.Result{Revision: 900, NextKey: []byte("m")}, &cutlinev1.Result{Revision: 2},
		&cutlinev1.Result{Revision: 3})
	var revision int64
	service.RevokeLease(Caller{}, &cutlinev1.RevokeLeaseRequest{Id: 7}, time.Second,
		func(response *cutlinev1.WriteResponse, _ error) { revision = response.GetRevision() })
	if revision != 900 {
		t.Fatalf("the revision of the revocation is %d; expected 900", revision)
	}
}

func TestReadBeforeFirstEntryExcludesOutage(t *testing.T) {
	const second = 1_000_000
	stored := lease.Lease{TTL: 6 * second}
	row := &cutlinev1.Row{Lease: 7, ExpiresAt: 106 * second, Value: stored.AppendEncoding(nil)}
	service := newScriptedService(130*second, &cutlinev1.Result{Revision: 101 * second, Rows: []*cutlinev1.Row{row}})
	var actual *cutlinev1.Lease
	service.GetLease(Caller{}, &cutlinev1.GetLeaseRequest{Id: 7}, time.Second,
		func(found *cutlinev1.Lease, _ error) { actual = found })
	if actual.GetRemainingMs() != 5000 || actual.GetExpiresAt() != 135*second {
		t.Fatalf("the lease is %v; expected 5 s to remain", actual)
	}
}
