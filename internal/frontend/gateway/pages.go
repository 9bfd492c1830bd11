package gateway

import (
	"errors"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
)

// pageCallTimeout limits one attempt to read a page from a peer.
const pageCallTimeout = 4 * time.Second

// pageRead reads one page from any replica that has applied its position.
type pageRead struct {
	gateway      *Gateway
	request      replica.PageRequest
	requiredNode directory.NodeID
	// awaitsDeletion is set once a replica has answered with ERROR_REASON_ETCD_DELETION_RUNNING.
	awaitsDeletion bool
	// untriedNodes are the voters that remain after requiredNode, once retryExpiredRead has set that.
	untriedNodes []directory.NodeID
	// needsAdvance is set for a time, which an idle cell may not have reached.
	needsAdvance bool
	// estimatesOutage ends request.RefusesLag once every voter has been tried.
	estimatesOutage bool
	deadline        time.Duration
	failureCount    int
	done            func(*replica.Page, error)
}

func (r *pageRead) startAttempt() {
	g := r.gateway
	firstKey := r.request.GetFirstKey()
	target, owner := r.requiredNode, g.routes.Load().findRoute(firstKey)
	if r.request.Cell = owner.cell.ID; r.failureCount > 1 {
		g.lookUpRoute(owner, firstKey)
	}
	readLocalPage := g.config.Replicas.ReadPage
	if target == 0 {
		if r.failureCount%2 == 0 && g.config.Replicas.CanReadHistory(r.request.Cell, r.request.GetLowestPosition()) {
			target = g.self
		} else {
			target = g.selectHistorySource(owner.cell, r.failureCount, func() directory.NodeID {
				return g.selectPageSource(owner.cell, r.failureCount/2)
			})
		}
		target = g.avoidSlowSource(g.avoidStalledDisk(target, owner.cell, r.failureCount), owner.cell, r.failureCount)
		readLocalPage = addLocalTimeout(g, owner.cell, readLocalPage, (*replica.Page).ReleaseRows)
	}
	switch target {
	case 0:
		r.finishAttempt(nil, peer.ErrNoResponse)
	case g.self:
		g.readThrottledPage(r.request, target, true, readLocalPage, r.finishAttempt)
	default:
		g.readThrottledPage(r.request, target, true, func(request replica.PageRequest, done func(*replica.Page, error)) {
			r.readFromPeer(target, request, done)
		}, r.finishAttempt)
	}
}

func (r *pageRead) readFromPeer(target directory.NodeID, request replica.PageRequest, done func(*replica.Page, error)) {
	config := &r.gateway.config
	timeout := min(pageCallTimeout, r.deadline-config.Clock.GetElapsed())
	finishPage := r.gateway.limitRemoteScanPage(target, &request, timeout)
	finishRead := r.gateway.slowSources.TrackCall(target, 0)
	config.Endpoint.Call(target, peer.MethodReadPage, encodePageRequest(request), timeout, func(response []byte, err error) {
		finishRead(err)
		finishPage(len(response))
		if err != nil {
			done(nil, err)
			return
		}
		done(decodePage(response))
	})
}

func (r *pageRead) finishAttempt(page *replica.Page, err error) {
	g := r.gateway
	isExpired := cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED
	if isExpired && r.retryExpiredRead() {
		return
	}
	if err == nil || isExpired {
		r.done(page, err)
		return
	}
	r.failureCount++
	r.awaitsDeletion = r.awaitsDeletion || cutlinev1.FindError(err).IsEtcdDeletionRunning()
	// Every second attempt is local.
	if r.estimatesOutage && r.failureCount >= 2*directory.MaxVoterCount {
		r.request.RefusesLag = false
	}
	delay, remaining := getRetryDelay(r.failureCount), r.deadline-g.config.Clock.GetElapsed()
	if delay >= remaining {
		refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "read cell %d at position %d: %v", r.request.Cell, r.request.Position, err)
		if r.awaitsDeletion {
			refusal.Reason = cutlinev1.ErrorReason_ERROR_REASON_ETCD_DELETION_RUNNING
		}
		r.done(nil, refusal)
		return
	}
	if r.needsAdvance && errors.Is(err, replica.ErrNotApplied) {
		// The result does not matter: the next attempts show whether the cell has advanced.
		r.needsAdvance = false
		advance := &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_ADVANCE, Key: r.request.GetFirstKey(),
			AfterRevision: r.request.GetRequiredPosition(),
		}
		g.executeOperation(advance, 0, remaining, func(*cutlinev1.Result) {})
	}
	r.rotateVoters()
	g.config.Loop.PostAfter(delay, r.startAttempt)
}

func (g *Gateway) servePage(from directory.NodeID, payload []byte, respond func([]byte, error)) {
	request, err := decodePageRequest(payload)
	if err != nil {
		respond(nil, err)
		return
	}
	request.Cell = g.routes.Load().findRoute(request.GetFirstKey()).cell.ID
	g.readThrottledPage(request, from, false, g.config.Replicas.ReadPage, func(page *replica.Page, err error) {
		switch {
		case errors.Is(err, replica.ErrNotApplied):
			respond(nil, nil)
		case err != nil:
			respond(nil, err)
		default:
			respond(encodePage(page), nil)
			page.ReleaseRows()
		}
	})
}

func encodePageRequest(request replica.PageRequest) []byte {
	payload := codec.AppendInt(codec.AppendUint(nil, uint64(request.Cell)), request.Position)
	payload = codec.AppendUint(payload, uint64(request.MaxBytes))
	payload = codec.AppendBool(payload, request.IsContinuation)
	payload = codec.AppendBytes(codec.AppendBytes(codec.AppendBool(payload, request.DigestOnly), request.Range.Start), request.Range.End)
	hasOptions := request.RangeOptions != replica.RangeOptions{} || request.WindowBytes != 0
	if request.IncludesLeases || request.UsesCurrentDeadlines || hasOptions {
		payload = codec.AppendBool(payload, request.IncludesLeases)
	}
	if request.UsesCurrentDeadlines || hasOptions {
		payload = codec.AppendBool(codec.AppendBool(payload, request.RefusesLag), request.UsesCurrentDeadlines)
	}
	if hasOptions {
		payload = appendRangeOptions(payload, request.RangeOptions)
	}
	if request.WindowBytes != 0 {
		payload = codec.AppendUint(payload, uint64(request.WindowBytes))
	}
	return payload
}

func appendRangeOptions(payload []byte, options replica.RangeOptions) []byte {
	for _, flag := range []bool{bool(options.Order), options.KeysOnly, options.CountOnly} {
		payload = codec.AppendBool(payload, flag)
	}
	payload = codec.AppendBool(codec.AppendUint(payload, uint64(options.MaxRowCount)), options.Diff != nil)
	if options.Diff == nil {
		return payload
	}
	payload = codec.AppendInt(codec.AppendInt(payload, options.Diff.FromPosition), options.Diff.CurrentPosition)
	payload = codec.AppendUint(payload, uint64(len(options.Diff.Writers)))
	for _, writer := range options.Diff.Writers {
		payload = codec.AppendUint(payload, uint64(writer))
	}
	return payload
}

func readRangeOptions(reader *codec.Reader) replica.RangeOptions {
	options := replica.RangeOptions{
		Order: keyspace.Order(reader.ReadBool()), KeysOnly: reader.ReadBool(), CountOnly: reader.ReadBool(),
		MaxRowCount: int(reader.ReadUint()),
	}
	if reader.ReadBool() {
		options.Diff = &replica.DiffOptions{FromPosition: reader.ReadInt(), CurrentPosition: reader.ReadInt()}
		for range reader.ReadCount() {
			options.Diff.Writers = append(options.Diff.Writers, uint32(reader.ReadUint()))
		}
	}
	return options
}

func decodePageRequest(payload []byte) (replica.PageRequest, error) {
	reader := codec.NewReader(payload)
	request := replica.PageRequest{
		Cell: directory.GroupID(reader.ReadUint()), Position: reader.ReadInt(),
		MaxBytes: int(reader.ReadUint()), IsContinuation: reader.ReadBool(), DigestOnly: reader.ReadBool(),
		Range: keyspace.Range{Start: reader.ReadBytes(), End: reader.ReadBytes()},
	}
	request.IncludesLeases = reader.HasMore() && reader.ReadBool()
	request.RefusesLag = reader.HasMore() && reader.ReadBool()
	request.UsesCurrentDeadlines = reader.HasMore() && reader.ReadBool()
	if reader.HasMore() {
		request.RangeOptions = readRangeOptions(reader)
	}
	if reader.HasMore() {
		request.WindowBytes = int(reader.ReadUint())
	}
	return request, reader.Finish()
}

func encodePage(page *replica.Page) []byte {
	payload := codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, page.Digest[0]), page.Digest[1]), page.RowCount)
	payload = codec.AppendUint(payload, uint64(page.CostBytes))
	payload = appendSized(payload, &cutlinev1.ScanResponse{Rows: page.Rows, NextKey: page.NextKey})
	if len(page.Differences) > 0 {
		payload = appendSized(payload, &cutlinev1.DiffResponse{Differences: page.Differences})
	}
	return payload
}

// decodePage returns replica.ErrNotApplied for an empty payload.
func decodePage(payload []byte) (*replica.Page, error) {
	if len(payload) == 0 {
		return nil, replica.ErrNotApplied
	}
	reader := codec.NewReader(payload)
	page := &replica.Page{Digest: record.Digest{reader.ReadUint(), reader.ReadUint()}, RowCount: reader.ReadUint()}
	page.CostBytes = int(min(reader.ReadUint(), cutlinev1.MaxBatchBytes))
	var rows cutlinev1.ScanResponse
	// The rows reference payload, which belongs to the caller.
	err := rows.UnmarshalVTUnsafe(reader.ReadBytes())
	if err == nil && reader.HasMore() {
		var differences cutlinev1.DiffResponse
		err = differences.UnmarshalVTUnsafe(reader.ReadBytes())
		page.Differences = differences.Differences
	}
	if err := errors.Join(err, reader.Finish()); err != nil {
		return nil, err
	}
	page.Rows, page.NextKey = rows.Rows, rows.NextKey
	return page, nil
}
