package writer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/storage/history"
)

const (
	// defaultTableBytes bounds the memory of an upload, which is up to twice that.
	defaultTableBytes = 8 << 20
	// A chain gets a new base once it has minDeltaCount later tables that cost as much to read as its base. The request
	// for a table costs as much as minTableCost bytes.
	minDeltaCount = 4
	minTableCost  = 256 << 10
)

// uploadRequest asks a replica of Cell to extend the archive of Keys.
type uploadRequest struct {
	target
	Cell directory.GroupID `json:"cell"`
	Keys keyspace.Range    `json:"keys"`
	// Chains holds the open chains within Keys, in key order.
	Chains []format.Chain `json:"chains,omitempty"`
	// Time is that of the round, and the highest position of a chain.
	Time    int64         `json:"time"`
	Timeout time.Duration `json:"timeout"`
	// AllowsGap is set once most replicas have found that history has expired.
	AllowsGap bool `json:"allows_gap,omitempty"`
	// Relay is the node that writes the tables, or 0 if the replica does. See departures.go.
	Relay directory.NodeID `json:"relay,omitempty"`
}

// uploadResponse is valid even if it has an Error.
type uploadResponse struct {
	// Chains replaces those of the request.
	Chains []format.Chain `json:"chains,omitempty"`
	Gaps   []format.Gap   `json:"gaps,omitempty"`
	Error  string         `json:"error,omitempty"`
	// IsExpired is set if Error is the lack of history.
	IsExpired bool `json:"is_expired,omitempty"`
}

// upload serves one uploadRequest, on a worker.
type upload struct {
	service *Service
	request *uploadRequest
	store   objectstore.Store
	// The Position of the snapshot is at most request.Time.
	replica.HistorySnapshot
	// The upload starts no base and no further table after dueAt, and abandons a base at deadline.
	dueAt, deadline time.Duration
	exporter        history.Exporter
	// tables receives the result of exporter.
	tables []format.Table
	// open and closed hold the chains of the response.
	open, closed []format.Chain
	gaps         []format.Gap
	// relayed holds the tables for request.Relay, and relayedBytes their size.
	relayed      []storeTableRequest
	relayedBytes int
}

func (s *Service) serveUpload(request *uploadRequest, done func(uploadResponse, error)) {
	now := s.config.Clock.GetElapsed()
	s.requestedAt.Store(int64(now))
	// A view holds memory and files, so it is taken only once a worker is free.
	isQueued := s.uploads.addTask(s.config.Loop, func(finishTask func()) {
		s.config.Replicas.SnapshotHistory(request.Cell, request.Keys, func(snapshot replica.HistorySnapshot, err error) {
			if err != nil {
				finishTask()
				done(uploadResponse{}, err)
				return
			}
			s.config.UploadWorkers.Post(func() {
				defer snapshot.View.Release()
				snapshot.Position = min(snapshot.Position, request.Time)
				started := &upload{
					service: s, request: request, HistorySnapshot: snapshot,
					dueAt: now + request.Timeout/2, deadline: now + request.Timeout*7/8,
				}
				response := started.buildResponse()
				started.relayTables(func(err error) {
					finishTask()
					done(response, err)
				})
			})
		})
	})
	if !isQueued {
		done(uploadResponse{}, newUnavailableError("%d uploads are waiting", maxTaskCount))
	}
}

func (u *upload) buildResponse() (response uploadResponse) {
	u.exporter = history.Exporter{TableBytes: cmp.Or(u.service.config.TableBytes, defaultTableBytes), StoreTable: u.storeTable}
	if u.request.Relay != 0 {
		u.exporter.TableBytes = min(u.exporter.TableBytes, relayedTableBytes)
	}
	var boundaries [][]byte
	for _, chain := range u.request.Chains {
		boundaries = append(boundaries, chain.Keys.Start, chain.Keys.End)
	}
	// Keys without a chain start at their own floors. The highest floor of the cell would skip history of the others.
	for _, span := range u.service.config.Replicas.GetRetention().ListSpans(u.request.Keys) {
		if !slices.ContainsFunc(u.request.Chains, func(chain format.Chain) bool { return chain.Keys.Contains(span.Keys.Start) }) {
			boundaries = append(boundaries, span.Keys.Start)
		}
	}
	var err error
	for _, keys := range u.request.Keys.Divide(boundaries) {
		var chain *format.Chain
		if index := slices.IndexFunc(u.request.Chains, func(chain format.Chain) bool { return chain.Keys.Equal(keys) }); index >= 0 {
			chain = &u.request.Chains[index]
		}
		chain, partErr := u.archivePart(keys, chain)
		if err = cmp.Or(err, partErr); chain != nil {
			u.open = append(u.open, *chain)
		}
	}
	if err == nil && u.request.Relay == 0 && u.isBaseDue() {
		var next *format.Chain
		if next, err = u.startChain(u.request.Keys, u.open[0].Through); err == nil {
			u.closed, u.open = append(u.closed, u.open...), []format.Chain{*next}
		}
	}
	for index := range u.closed {
		u.closed[index].IsClosed = true
	}
	response = uploadResponse{Chains: append(u.closed, u.open...), Gaps: u.gaps, IsExpired: errors.Is(err, history.ErrExpired)}
	if err != nil {
		response.Error = err.Error()
	}
	return response
}

// archivePart extends chain, which is nil if keys have none, and returns the chain that is then open, also with an error.
// A lost interval ends a chain, because the cell may have another state after it than the versions of the chain give.
func (u *upload) archivePart(keys keyspace.Range, chain *format.Chain) (_ *format.Chain, err error) {
	floor := max(u.service.config.Replicas.GetRetention().GetFloor(keys), u.service.config.GetDirectory().GetRestoreTime())
	gap, from := format.Gap{Keys: keys}, floor
	if chain != nil {
		if chain.Lineage > u.findLineage(u.Position) {
			return chain, fmt.Errorf("the replica has not applied the recovery at revision %d", chain.Lineage)
		}
		lost, isLost := directory.FindNextLostInterval(u.LostIntervals, chain.Lineage+1)
		switch err = u.extendChain(chain); {
		case errors.Is(err, history.ErrExpired) && u.request.AllowsGap:
			gap.After, from = chain.Through, max(floor, chain.Through+1)
		case err == nil && isLost && chain.Through >= lost.After:
			gap.After, gap.IsLost, from = lost.After, true, max(floor, lost.Through+1)
		default:
			return chain, err
		}
	}
	// The cell may have collected history above the floor, which is 0 from a restart until the node reaches the root.
	for _, from := range []int64{from, u.View.FindExportStart(keys, from, u.Position), max(from, u.Position)} {
		for _, lost := range u.LostIntervals {
			if lost.Contains(from) {
				from = lost.Through + 1
			}
		}
		if from > u.Position {
			return chain, nil
		}
		var next *format.Chain
		if next, err = u.startChain(keys, from); err == nil {
			err = u.extendChain(next)
		}
		if errors.Is(err, history.ErrExpired) && u.request.AllowsGap {
			continue
		}
		if next == nil || errors.Is(err, history.ErrExpired) {
			break
		}
		if chain != nil {
			gap.Before = from
			u.closed, u.gaps = append(u.closed, *chain), append(u.gaps, gap)
		}
		return next, err
	}
	return chain, err
}

// findLineage returns the end of the last lost interval before position, or 0.
func (u *upload) findLineage(position int64) (lineage int64) {
	for _, lost := range u.LostIntervals {
		if lost.Through < position {
			lineage = lost.Through
		}
	}
	return lineage
}

func (u *upload) startChain(keys keyspace.Range, from int64) (*format.Chain, error) {
	if from > u.Position {
		panic(fmt.Sprintf("a base of %v at revision %d exceeds position %d of the replica", keys, from, u.Position))
	}
	u.tables = nil
	if err := u.exporter.ExportBase(u.View, keys, from); err != nil {
		return nil, err
	}
	return &format.Chain{Keys: keys, From: from, Through: from, Tables: u.tables, Lineage: u.findLineage(from), SkippedTime: u.SkippedTime}, nil
}

// extendChain adds versions until the position of the replica, the next lost interval, dueAt or maxRelayedBytes.
func (u *upload) extendChain(chain *format.Chain) error {
	end := u.Position
	if lost, isLost := directory.FindNextLostInterval(u.LostIntervals, chain.Lineage+1); isLost {
		end = min(end, lost.After)
	}
	for isFirst := true; chain.Through < end && (isFirst || u.canContinue()); isFirst = false {
		u.tables = nil
		through, err := u.exporter.ExportChanges(u.View, chain.Keys, chain.Through, end)
		if err != nil {
			return err
		}
		slices.Reverse(u.tables)
		chain.Tables = append(chain.Tables, u.tables...)
		chain.Through = through
		chain.SkippedTime = u.SkippedTime
	}
	return nil
}

func (u *upload) canContinue() bool {
	return u.service.config.Clock.GetElapsed() < u.dueAt && u.relayedBytes < maxRelayedBytes
}

// isBaseDue is also true after a merge, so that the cell gets one chain again.
func (u *upload) isBaseDue() bool {
	if len(u.open) == 0 || findCompletePosition(u.request.Keys, u.open) == 0 || u.service.config.Clock.GetElapsed() >= u.dueAt {
		return false
	}
	// Another replica may have extended the chain beyond what this one has applied.
	first := &u.open[0]
	if first.Through > u.Position || slices.ContainsFunc(u.open, func(chain format.Chain) bool {
		return chain.Through != first.Through || chain.Lineage != u.findLineage(u.Position)
	}) {
		return false
	}
	var baseBytes, deltaCost, deltaCount int64
	for _, table := range first.Tables {
		if table.IsBase {
			baseBytes += table.SizeBytes
		} else {
			deltaCost += max(table.SizeBytes, minTableCost)
			deltaCount++
		}
	}
	// Cells of equal size would otherwise write their bases in the same round.
	staggerBytes := baseBytes * int64(u.request.Cell%8) / 8
	return len(u.open) > 1 || deltaCount >= minDeltaCount && deltaCost >= baseBytes+staggerBytes
}

func (u *upload) storeTable(table history.ExportedTable, content []byte) (err error) {
	s := u.service
	if s.config.Clock.GetElapsed() >= u.deadline {
		return fmt.Errorf("the upload has not finished within %v", u.request.Timeout)
	}
	name := s.newObjectName(format.DataPrefix, u.request.Time)
	if err := u.writeTable(name, content); err != nil {
		return err
	}
	counter := &s.uploadedBytes.versions
	if table.IsBase {
		counter = &s.uploadedBytes.bases
	}
	counter.Add(uint64(len(content)))
	u.tables = append(u.tables, format.Table{Name: name, ExportedTable: table})
	return nil
}

func (u *upload) writeTable(name string, content []byte) error {
	if u.request.Relay != 0 {
		u.relayed = append(u.relayed, storeTableRequest{target: u.request.target, Name: name, Content: slices.Clone(content)})
		u.relayedBytes += len(content)
		return nil
	}
	if u.store == nil {
		store, err := u.service.openArchive(u.service.ctx, u.request.target)
		if err != nil {
			return err
		}
		u.store = store
	}
	return u.store.Put(u.service.ctx, name, content)
}

// findCompletePosition returns the lowest Through of open, which are in key order, or 0 unless they cover keys.
func findCompletePosition(keys keyspace.Range, open []format.Chain) int64 {
	var covered keyspace.Set
	for _, chain := range open {
		covered = covered.Append(chain.Keys)
	}
	if !covered.ContainsRange(keys) {
		return 0
	}
	return slices.MinFunc(open, func(left, right format.Chain) int { return cmp.Compare(left.Through, right.Through) }).Through
}
