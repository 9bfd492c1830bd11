package gateway

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/clock"
)

// MaxAsOfLead is how far the time of an as-of read may be ahead of this node's
// cluster time. It admits every revision that a cell can have assigned.
const MaxAsOfLead = clock.MaxRevisionLead + clock.MaxRevisionLead/2

// Get reads one key, from request.Snapshot if that is set.
func (g *Gateway) Get(request *cutlinev1.GetRequest, timeout time.Duration, done func(*cutlinev1.GetResponse, error)) {
	g.GetAs(0, request, timeout, done)
}

// GetAs is Get, and attributes the load to the principal with principalID. It checks no grant.
func (g *Gateway) GetAs(
	principalID uint32, request *cutlinev1.GetRequest, timeout time.Duration, done func(*cutlinev1.GetResponse, error),
) {
	if err := request.Validate(); err != nil {
		done(nil, err)
		return
	}
	if request.Snapshot != nil {
		g.getAtSnapshot(request, timeout, done)
		return
	}
	var target directory.NodeID
	if routes := g.routes.Load(); request.Replica != "" {
		var err error
		if target, err = routes.findReplicaNode(request.Replica, routes.findRoute(request.Key).cell); err != nil {
			done(nil, err)
			return
		}
	}
	get := submission{operation: request.BuildOperation(), timeout: timeout, requiredNode: target}
	get.principalID = principalID
	get.done = func(result *cutlinev1.Result) {
		if result.Error != nil {
			done(nil, result.Error.CloneVT())
			return
		}
		response := &cutlinev1.GetResponse{Row: result.Row.CloneVT(), Revision: result.Revision}
		if response.Row != nil {
			response.Row.Key = request.Key
		}
		done(response, nil)
	}
	g.submitOperations(get)
}

func (g *Gateway) getAtSnapshot(request *cutlinev1.GetRequest, timeout time.Duration, done func(*cutlinev1.GetResponse, error)) {
	deadline := g.config.Clock.GetElapsed() + timeout
	scan := &Scan{gateway: g, timeout: timeout}
	scan.openSnapshot(keyspace.NewKeyRange(request.Key), request.Snapshot, request.Replica, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		scan.timeout = deadline - g.config.Clock.GetElapsed()
		response := &cutlinev1.GetResponse{Revision: scan.segments[0].request.Position}
		scan.ReadNext(func(page *replica.Page, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			if len(page.Rows) > 0 {
				response.Row = page.Rows[0]
			}
			done(response, nil)
		})
	})
}

// OpenScan resolves the snapshot of request. The pages of a digestOnly scan hold
// digests instead of rows.
func (g *Gateway) OpenScan(request *cutlinev1.ScanRequest, digestOnly bool, done func(*Scan, error)) {
	if err := cutlinev1.ValidateBounds(request.Range.GetPrefix(), request.Range.GetStart(), request.Range.GetEnd()); err != nil {
		done(nil, err)
		return
	}
	scan := &Scan{gateway: g, timeout: cutlinev1.GetTimeout(request.TimeoutMs), isDigestOnly: digestOnly}
	scan.openSnapshot(apimodel.ConvertRange(request.Range), request.Snapshot, request.Replica, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(scan, nil)
	})
}

// openSnapshot resolves snapshot to a position for each part of keys.
func (s *Scan) openSnapshot(keys keyspace.Range, snapshot *cutlinev1.Snapshot, replicaName string, done func(error)) {
	root := s.gateway.config.Root
	request := &cutlinev1.GetCutRequest{Ranges: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}}
	switch selector := snapshot.GetSelector().(type) {
	case *cutlinev1.Snapshot_Pin:
		root.GetPin(selector.Pin, s.timeout, func(pin *cutlinev1.Pin, err error) {
			if pinned := apimodel.ConvertRange(pin.GetRange()); err == nil && !keys.IsEmpty() && !pinned.Intersect(keys).Equal(keys) {
				// The message omits the range of the pin, whose bounds the caller may have no grant to read.
				err = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
					"pin %q does not keep all keys in %v; limit the read to its range (see `cutline pin list`)",
					pin.Name, keys)
			}
			if err != nil {
				done(err)
				return
			}
			pinned := &cutlinev1.Snapshot{Selector: pin.Snapshot.GetSelector(), AsReported: snapshot.AsReported}
			s.openSnapshot(keys, pinned, replicaName, done)
		})
		return
	case *cutlinev1.Snapshot_AsOf:
		s.snapshot = snapshot
		s.mayExceedReports = true
		err := s.gateway.checkAsOf(selector.AsOf)
		if err == nil {
			err = s.addSegments(keys, selector.AsOf, replicaName)
		}
		done(err)
		return
	case *cutlinev1.Snapshot_Cut:
		request.Selector = &cutlinev1.GetCutRequest_Number{Number: selector.Cut}
	default:
		request.RequireCurrent = true
	}
	root.GetCut(request, s.timeout, func(cut *cutlinev1.Cut, err error) {
		s.snapshot = &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: cut.GetNumber()}}
		s.snapshot.AsReported = snapshot.GetAsReported()
		s.mayExceedReports = slices.ContainsFunc(cut.GetRanges(), func(reported *cutlinev1.RangePosition) bool {
			return len(cut.SnapshotRanges) > 0 && reported.Position < cut.Horizon
		})
		for _, part := range cut.ListSnapshotRanges(s.snapshot.AsReported) {
			if err == nil {
				err = s.addSegments(keys.Intersect(keyspace.Range{Start: part.Start, End: part.End}), part.Position, replicaName)
			}
		}
		done(err)
	})
}

func (g *Gateway) checkAsOf(asOf int64) error {
	if err := apimodel.CheckExistedAt(g.routes.Load().directory, "as_of", asOf); err != nil {
		return err
	}
	switch now := g.GetClusterTime(); {
	case asOf <= 0:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "as_of is %d; it must be positive", asOf)
	case now == 0:
		return errClockNotValid
	case asOf > now+MaxAsOfLead:
		return cutlinev1.Errorf(g.selectFutureTimeCode(asOf, MaxAsOfLead), "as_of %d is in the future; cluster time is %d", asOf, now)
	}
	return nil
}

// addSegments adds a segment for each cell that owns a part of keys.
func (s *Scan) addSegments(keys keyspace.Range, position int64, replicaName string) (err error) {
	routes := s.gateway.routes.Load()
	for _, cell := range routes.directory.Cells[routes.directory.FindCellIndex(keys.Start):] {
		part := keys.Intersect(cell.Range)
		if part.IsEmpty() {
			break
		}
		added := &segment{request: replica.PageRequest{Cell: cell.ID, Range: part, Position: position, DigestOnly: s.isDigestOnly}}
		if replicaName != "" {
			if added.requiredNode, err = routes.findReplicaNode(replicaName, &cell); err != nil {
				return err
			}
		}
		s.segments = append(s.segments, added)
	}
	return nil
}
