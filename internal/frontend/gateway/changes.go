package gateway

import (
	"bytes"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/history"
)

// maxLocalLag is how far the local replica may be behind a read of changes that prefers it.
const maxLocalLag = int64(2 * time.Second / time.Microsecond)

// ChangeRoute selects the replicas for consecutive calls of ReadChanges. It stays with a
// remote replica while that makes progress.
type ChangeRoute struct {
	// Replica is the name of the node that must answer, or empty.
	Replica string

	rotation, failureCount int
}

// RecordOutcome records whether an attempt returned a higher position.
func (r *ChangeRoute) RecordOutcome(isProgress bool) {
	if isProgress {
		r.failureCount = 0
	} else {
		r.rotation++
		r.failureCount++
	}
}

// GetRetryDelay returns the delay before the next attempt.
func (r *ChangeRoute) GetRetryDelay() time.Duration { return 2 * getRetryDelay(r.failureCount) }

// FindCellRange returns the range of the cell that owns key, as far as this node knows.
func (g *Gateway) FindCellRange(key []byte) keyspace.Range {
	return g.routes.Load().findRoute(key).cell.Range
}

// HasRegionalReplica reports whether the cell that owns key has a voter or a mirror in the region of this node.
func (g *Gateway) HasRegionalReplica(key []byte) bool {
	owner := g.routes.Load().findRoute(key)
	isRegional := func(node directory.NodeID) bool { return node == g.self || g.config.Endpoint.IsRegional(node) }
	return findVoter(owner.cell, 0, isRegional) != 0 || findMirror(owner.cell, 0, isRegional) != 0
}

// CheckRevision returns an error if revision, the value of the field name, is negative or
// above every revision that a cell can have assigned.
func (g *Gateway) CheckRevision(name string, revision int64) *cutlinev1.Error {
	switch now := g.GetClusterTime(); {
	case revision < 0:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "%s is %d; it must not be negative", name, revision)
	case now == 0:
		return errClockNotValid
	case revision > now+clock.MaxSkew:
		return cutlinev1.Errorf(g.selectFutureTimeCode(revision, clock.MaxSkew), "%s %d is in the future; cluster time is %d", name, revision, now)
	}
	return nil
}

// ReadChanges makes one attempt of request, on a replica of the cell that owns the start of its
// range. It sets request.Cell itself. Only the codes EXPIRED and INVALID are final.
func (g *Gateway) ReadChanges(request replica.ChangeRequest, route ChangeRoute, done func(history.ChangePage, error)) {
	routes := g.routes.Load()
	owner := routes.findRoute(request.Range.Start)
	cell := owner.cell
	if request.Cell = cell.ID; route.failureCount > 1 {
		// Only the owner of the last key reveals a split within the range.
		g.lookUpRoute(owner, keyspace.Descending.GetFirstKey(request.Range.Intersect(cell.Range)))
	}
	var target directory.NodeID
	switch {
	case route.Replica != "":
		var err error
		if target, err = routes.findReplicaNode(route.Replica, cell); err != nil {
			done(history.ChangePage{}, err)
			return
		}
	case g.prefersLocalReplica(&request, &route):
		target = g.self
	default:
		target = g.selectHistorySource(cell, route.failureCount, func() directory.NodeID {
			if voter := g.selectPageSource(cell, route.rotation); voter != g.self {
				return voter
			}
			return g.selectVoter(cell, int(g.self)+route.rotation+1)
		})
	}
	readLocalChanges := g.config.Replicas.ReadChanges
	if route.Replica == "" {
		target = g.avoidSlowSource(g.avoidStalledDisk(target, cell, route.failureCount), cell, route.failureCount)
		readLocalChanges = addLocalTimeout(g, cell, readLocalChanges, func(history.ChangePage) {})
	}
	switch target {
	case 0:
		done(history.ChangePage{}, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no node of cell %d in region %s is reachable", cell.ID, cell.Region))
	case g.self:
		g.readThrottledChanges(request, target, true, readLocalChanges, done)
	default:
		g.readThrottledChanges(request, target, true, g.newPeerChangeSource(target), done)
	}
}

func (g *Gateway) newPeerChangeSource(target directory.NodeID) changeSource {
	return func(request replica.ChangeRequest, done func(history.ChangePage, error)) {
		payload := encodeChangeRequest(&request)
		var maxWait time.Duration
		if request.CanWait {
			maxWait = replica.MaxChangeWait
		}
		finishRead := g.slowSources.TrackCall(target, maxWait)
		g.config.Endpoint.Call(target, peer.MethodReadChanges, payload, pageCallTimeout, func(response []byte, err error) {
			finishRead(err)
			if err != nil {
				done(history.ChangePage{}, err)
				return
			}
			done(decodeChangePage(response))
		})
	}
}

func (g *Gateway) prefersLocalReplica(request *replica.ChangeRequest, route *ChangeRoute) bool {
	group := g.config.Host.GetGroup(request.Cell)
	if group == nil || !g.config.Replicas.CanReadHistory(request.Cell, request.After+1) || route.failureCount%2 != 0 {
		return false
	}
	position := g.config.Replicas.GetPosition(request.Cell)
	return position > request.After || group.GetLeader() != 0 && position+maxLocalLag > request.After
}

func (g *Gateway) serveChanges(caller directory.NodeID, payload []byte, respond func([]byte, error)) {
	request, err := decodeChangeRequest(payload)
	if err != nil {
		respond(nil, err)
		return
	}
	request.Cell = g.routes.Load().findRoute(request.Range.Start).cell.ID
	g.readThrottledChanges(request, caller, false, g.config.Replicas.ReadChanges, func(page history.ChangePage, err error) {
		respond(encodeChangePage(page), err)
	})
}

func encodeChangeRequest(request *replica.ChangeRequest) []byte {
	payload := make([]byte, 0, 32+len(request.Range.Start)+len(request.Range.End))
	payload = codec.AppendUint(payload, uint64(request.MaxBytes))
	payload = codec.AppendBytes(codec.AppendBytes(codec.AppendInt(payload, request.After), request.Range.Start), request.Range.End)
	payload = codec.AppendBool(codec.AppendBool(codec.AppendBool(payload, request.WithPrevious), request.IsKeyHistory), request.CanWait)
	return codec.AppendUint(codec.AppendUint(payload, uint64(request.MaxPartBytes)), uint64(request.WindowBytes))
}

func decodeChangeRequest(payload []byte) (request replica.ChangeRequest, _ error) {
	reader := codec.NewReader(payload)
	request.MaxBytes, request.After = int(reader.ReadUint()), reader.ReadInt()
	request.Range = keyspace.Range{Start: reader.ReadBytes(), End: reader.ReadBytes()}
	request.WithPrevious, request.IsKeyHistory, request.CanWait = reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	if reader.HasMore() {
		request.MaxPartBytes, request.WindowBytes = int(reader.ReadUint()), int(reader.ReadUint())
	}
	return request, reader.Finish()
}

// These flags follow the position of a page of changes.
const (
	hasMoreFlag = 1 << iota
	// inDoubtFlag needs an intent, and so directory.FeatureLevelCrossCellTransactions.
	inDoubtFlag
	// isProgressingFlag needs the intent of a namespace, and so directory.FeatureLevelCorrectedApply.
	isProgressingFlag
)

func encodeChangePage(page history.ChangePage) []byte {
	payload := make([]byte, 0, 16+len(page.NextKey)+len(page.Entries))
	payload = codec.AppendInt(payload, page.Position)
	switch {
	case page.HasMore:
		payload = codec.AppendUint(payload, hasMoreFlag)
	case page.InDoubt != nil:
		flags := uint64(inDoubtFlag)
		if page.InDoubt.IsProgressing {
			flags |= isProgressingFlag
		}
		payload = codec.AppendUint(payload, flags)
		payload = codec.AppendBytes(codec.AppendBytes(payload, page.InDoubt.Key), page.InDoubt.HomeKey)
	default:
		payload = codec.AppendUint(payload, 0)
	}
	payload = codec.AppendBytes(payload, page.NextKey)
	return append(payload, page.Entries...)
}

func decodeChangePage(payload []byte) (history.ChangePage, error) {
	reader := codec.NewReader(payload)
	page := history.ChangePage{Position: reader.ReadInt()}
	flags := reader.ReadUint()
	page.HasMore = flags&hasMoreFlag != 0
	if flags&inDoubtFlag != 0 {
		page.InDoubt = &history.InDoubtKey{Key: bytes.Clone(reader.ReadBytes()), HomeKey: bytes.Clone(reader.ReadBytes())}
		page.InDoubt.IsProgressing = flags&isProgressingFlag != 0
	}
	page.NextKey = reader.ReadBytes()
	page.Entries = reader.ReadRest()
	return page, reader.Err()
}
