package gateway

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// GetKeyLease implements the call of that name.
func (g *Gateway) GetKeyLease(
	request *cutlinev1.GetKeyLeaseRequest, timeout time.Duration, done func(*cutlinev1.LeaseDefinition, error),
) {
	if request.Snapshot.GetCut() == 0 && request.Snapshot.GetAsOf() == 0 {
		done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "snapshot must have a cut or an as_of"))
		return
	}
	read := &keyLeaseRead{gateway: g, deadline: g.config.Clock.GetElapsed() + timeout, done: done}
	g.Get(&cutlinev1.GetRequest{Key: request.Key, Snapshot: request.Snapshot}, timeout, func(found *cutlinev1.GetResponse, err error) {
		if err == nil && found.Row.GetLease() == 0 {
			err = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "key %.100q has no lease in the snapshot", request.Key)
		}
		if err != nil {
			done(nil, err)
			return
		}
		read.id, read.keyPosition = found.Row.Lease, found.Revision
		// In a cut, the cell of the lease may be before the grant or after the removal. The lease existed at
		// the position of the key's cell.
		read.readSnapshots(request.Snapshot, &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: read.keyPosition}})
	})
}

// keyLeaseRead finds the record of the lease with id, to which a key was attached at keyPosition.
type keyLeaseRead struct {
	gateway         *Gateway
	id, keyPosition int64
	deadline        time.Duration
	done            func(*cutlinev1.LeaseDefinition, error)
}

func (r *keyLeaseRead) getRemainingTime() time.Duration {
	return max(r.deadline-r.gateway.config.Clock.GetElapsed(), time.Millisecond)
}

// readSnapshots answers from the first of snapshots that has the lease, or else from the current state.
func (r *keyLeaseRead) readSnapshots(snapshots ...*cutlinev1.Snapshot) {
	if len(snapshots) == 0 {
		r.readCurrentState()
		return
	}
	handlePage := func(page *replica.Page, err error) {
		switch {
		case err == nil && len(page.Rows) > 0 && page.Rows[0].Lease == r.id:
			r.finishRead(page.Rows[0])
		case err == nil || cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED:
			r.readSnapshots(snapshots[1:]...)
		default:
			r.done(nil, err)
		}
	}
	scan := &Scan{gateway: r.gateway, timeout: r.getRemainingTime()}
	scan.openSnapshot(keyspace.NewKeyRange(lease.BuildKey(r.id)), snapshots[0], "", func(err error) {
		if err != nil {
			handlePage(nil, err)
			return
		}
		scan.timeout = r.getRemainingTime()
		scan.segments[0].request.IncludesLeases = true
		scan.UseCurrentDeadlines(true) // The TTL bounds the estimate.
		scan.ReadNext(handlePage)
	})
}

// readCurrentState serves a key whose pin or retention does not cover the records of leases. It rejects a lease
// that was granted after keyPosition, which only shares the ID.
func (r *keyLeaseRead) readCurrentState() {
	keys := keyspace.NewKeyRange(lease.BuildKey(r.id))
	arguments := lease.Arguments{End: keys.End}
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationReadLeases, Key: keys.Start, Value: arguments.Encode()}
	r.gateway.executeOperation(operation, 0, r.getRemainingTime(), func(result *cutlinev1.Result) {
		switch {
		case result.Error != nil:
			r.done(nil, result.Error.CloneVT())
		case len(result.Rows) == 0 || result.Rows[0].CreateRevision > r.keyPosition:
			r.done(nil, cutlinev1.NewLeaseNotFoundError(r.id))
		default:
			r.finishRead(result.Rows[0])
		}
	})
}

func (r *keyLeaseRead) finishRead(row *cutlinev1.Row) {
	r.done(apimodel.DefineLease(row, r.keyPosition), nil)
}

// DefineLeases implements ScanRequest.includes_leases. It must precede ReadNext.
func (s *Scan) DefineLeases() {
	s.definesLeases = true
	for _, unread := range s.segments {
		unread.request.IncludesLeases = true
	}
}
