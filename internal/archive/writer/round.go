package writer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	tickInterval = 250 * time.Millisecond
	// The first candidateCount live nodes of a region may coordinate. The one at index i does once it has seen no round for
	// i times takeoverFactor intervals, so it also replaces one that is alive and cannot reach the store.
	candidateCount = 3
	takeoverFactor = 2
	// The time of a round equals the ID of its coordinator modulo timeResidueCount.
	timeResidueCount = 1024
	// retryDelay replaces the interval after the first incomplete round, whose cause is mostly a split or a move.
	retryDelay      = 3 * time.Second
	rootCallTimeout = 5 * time.Second
	// A round archives the cuts that were sealed cutDelay before its time, whose positions all replicas normally have.
	cutDelay = 250 * time.Millisecond
	// maxCutsObjectCount bounds the time of a round after an outage.
	maxCutsObjectCount = 64
	// minUploadTimeout doubles with each incomplete round of a cell, up to maxTimeoutShift times.
	minUploadTimeout = 40 * time.Second
	maxTimeoutShift  = 4
	// A cell whose chains end over maxUploadLag before the round is incomplete. An idle cell advances once a second.
	maxUploadLag = 3 * time.Second
	// A node whose upload has failed late is asked last for avoidanceDuration, so its timeouts delay few rounds.
	avoidanceDuration = 5 * time.Minute
	maxArrivalCount   = 1024
	maxGapCount       = 64
)

// coordinator holds the fields of a Service that belong to Config.Loop.
type coordinator struct {
	// archive holds the settings of the last round, which started at the elapsed time startedAt.
	archive             directory.Archive
	startedAt           time.Duration
	isRunning           bool
	failureCount        int
	failureCountsByCell map[directory.GroupID]int
	// avoidedUntil holds cluster times.
	avoidedUntil map[directory.NodeID]int64
	// deletionErr is the result of the last deletion of expired objects, which started at the cluster time deletedAt.
	isDeleting  bool
	deletedAt   int64
	deletionErr error
	// lastCut is the last cut that this node has uploaded to archive, or nil.
	lastCut *cut.Cut
}

// FollowDirectory lets the node coordinate rounds, from the first directory with an archive on.
func (s *Service) FollowDirectory(cluster *directory.Directory) {
	if len(cluster.Archives) > 0 && !s.isStarted.Swap(true) {
		executor.RepeatAligned(s.config.Loop, s.config.Clock, tickInterval, 0, s.startDueRound)
	}
}

func (s *Service) startDueRound() {
	cluster, self := s.config.GetDirectory(), s.config.Endpoint.GetNodeID()
	archive := cluster.FindArchive(cluster.GetNode(self).Region)
	now, isValid := s.config.Clock.GetClusterTime()
	if archive == nil || !isValid || s.isRunning {
		return
	}
	elapsed, delay := s.config.Clock.GetElapsed(), archive.Interval
	if s.failureCount == 1 {
		delay = min(delay, retryDelay)
	}
	if archive.SetVersion == s.archive.SetVersion && elapsed-s.startedAt < delay {
		return
	}
	if archive.SetVersion != s.archive.SetVersion {
		s.archive, s.startedAt, s.lastCut, s.deletionErr = *archive, elapsed-delay, nil, nil
		s.requestedAt.Store(int64(elapsed))
	}
	rank, isCandidate := s.findRank(cluster.ListRegionNodes(archive.Region))
	takeoverDelay := time.Duration(rank*takeoverFactor) * archive.Interval
	if !isCandidate || elapsed-time.Duration(s.requestedAt.Load()) < takeoverDelay {
		return
	}
	s.archive, s.startedAt, s.isRunning = *archive, elapsed, true
	// Readers step through manifests by time, so the aligned ticks of two coordinators must not give the same one.
	now -= (now - int64(self)) % timeResidueCount
	started := &round{
		service: s, archive: *archive, target: target{archive.URL, format.NewIdentity(cluster.ClusterID, archive.Region)},
		time: now, takeoverDelay: takeoverDelay,
	}
	started.runOnStore(started.readLatestManifest, func() {
		if started.manifest == nil {
			s.isRunning = false
		} else {
			started.uploadCuts(maxCutsObjectCount)
		}
	})
}

// findRank returns the number of live nodes before this one. It starts the monitoring only of candidates.
func (s *Service) findRank(nodes []directory.NodeID) (rank int, isCandidate bool) {
	for index := 0; index < len(nodes) && rank < candidateCount; index++ {
		if nodes[index] == s.config.Endpoint.GetNodeID() {
			return rank, true
		}
		if s.config.Endpoint.IsLive(nodes[index]) {
			rank++
		}
	}
	return rank, false
}

// round is one round of uploads. Its steps run one after the other, and on Config.Loop unless they use the store.
type round struct {
	service       *Service
	archive       directory.Archive
	target        target
	time          int64
	takeoverDelay time.Duration
	store         objectstore.Store
	// manifest starts as the latest one, and becomes the next one.
	manifest *format.Manifest
	cells    []*cellUpload
	// problem is the first error after which the round has continued.
	problem error
}

// runOnStore runs step on a worker, and then either next on the loop, or the end of the round.
func (r *round) runOnStore(step func() error, next func()) {
	config := &r.service.config
	config.StoreWorkers.Post(func() {
		err := step()
		config.Loop.Post(func() {
			if err != nil {
				r.finishRound(state.ArchiveReport{}, err)
			} else {
				next()
			}
		})
	})
}

// readLatestManifest leaves r.manifest nil if another coordinator is active. r.time precedes the read, so a coordinator
// that is paused afterwards writes a manifest with an old name, which no round continues.
func (r *round) readLatestManifest() (err error) {
	ctx := r.service.ctx
	if r.store, err = r.service.openArchive(ctx, r.target); err != nil {
		return err
	}
	name, err := format.FindLatestManifest(ctx, r.store, r.time)
	latest := &format.Manifest{Identity: r.target.Identity}
	if err == nil && name != "" {
		latest, err = format.ReadManifest(ctx, r.store, name, r.target.Identity)
	}
	if errors.Is(err, codec.ErrCorrupt) {
		r.service.config.Logger.Error("the latest manifest of the archive is damaged, so all cells upload new bases", "error", err)
		latest, err = &format.Manifest{Identity: r.target.Identity}, nil
	}
	if err == nil && latest.Time < r.time-r.takeoverDelay.Microseconds() {
		r.manifest = latest
		r.manifest.Time = r.time
	}
	return err
}

func (r *round) writeObject(name string, payload []byte) error {
	err := format.WriteObject(r.service.ctx, r.store, name, payload)
	if err == nil {
		r.service.uploadedBytes.other.Add(uint64(len(payload)))
	}
	return err
}

// uploadCuts and uploadSettings continue the round without the root, so a region that is cut off still archives its times.
func (r *round) uploadCuts(remainingCount int) {
	s, manifest := r.service, r.manifest
	s.config.Root.ExportCuts(manifest.LastCut, r.time-cutDelay.Microseconds(), rootCallTimeout, func(segments []cut.Segment, err error) {
		if err != nil || len(segments) == 0 || remainingCount == 0 {
			if err != nil {
				r.problem = fmt.Errorf("read the cuts: %w", err)
			}
			r.uploadSettings()
			return
		}
		var first cut.Header
		var last *cut.Cut
		r.runOnStore(func() error {
			err := errors.Join(
				segments[0].Visit(func(visited *cut.Cut) bool { first = visited.Header; return false }),
				segments[len(segments)-1].Visit(func(visited *cut.Cut) bool { last = visited; return true }),
			)
			if err != nil {
				return err
			}
			object := format.CutsObject{First: first.Number, Last: last.Number, SealedAt: last.SealedAt}
			return r.writeObject(object.GetName(), format.EncodeCuts(r.target.Identity.ClusterID, segments))
		}, func() {
			if manifest.LastCut != 0 && !cut.CanFollow(first.Number, manifest.LastCut) {
				r.addGaps(format.Gap{After: manifest.LastCutSealedAt, Before: first.SealedAt, AfterCut: manifest.LastCut, BeforeCut: first.Number})
			}
			manifest.LastCut, manifest.LastCutSealedAt, s.lastCut = last.Number, last.SealedAt, last
			r.uploadCuts(remainingCount - 1)
		})
	})
}

func (r *round) uploadSettings() {
	r.service.config.Root.ExportSettings(rootCallTimeout, func(payload []byte, err error) {
		r.runOnStore(func() error {
			if err != nil {
				r.problem = cmp.Or(r.problem, fmt.Errorf("read the settings: %w", err))
				if r.manifest.SettingsName != "" {
					return nil
				}
				payload = (&format.Settings{Directory: r.service.config.GetDirectory()}).Encode()
			}
			checksum := xxh3.Hash(payload)
			if checksum == r.manifest.SettingsChecksum {
				return nil
			}
			r.manifest.SettingsName, r.manifest.SettingsChecksum = r.service.newObjectName(format.DataPrefix, r.time), checksum
			return r.writeObject(r.manifest.SettingsName, payload)
		}, r.uploadCells)
	})
}

func (r *round) addGaps(gaps ...format.Gap) {
	for _, gap := range gaps {
		r.service.config.Logger.Error("the archive has a gap", "url", r.archive.URL, "keys", gap.Keys, "is_lost", gap.IsLost,
			"after", time.UnixMicro(gap.After).UTC(), "before", time.UnixMicro(gap.Before).UTC(), "before_cut", gap.BeforeCut)
	}
	gaps = append(r.manifest.Gaps, gaps...)
	r.manifest.Gaps = gaps[max(0, len(gaps)-maxGapCount):]
}

// cellUpload tries the voters of one cell in turn, until its chains are complete.
type cellUpload struct {
	request uploadRequest
	closed  []format.Chain
	// nodes holds the voters, and attemptCount the number of them that were asked.
	nodes                      []directory.NodeID
	attemptCount, expiredCount int
	// isArrival is set if the latest manifest lacks some keys of the cell.
	isArrival bool
	// err is nil once the chains are complete.
	err error
}

func (r *round) uploadCells() {
	s := r.service
	cluster := s.config.GetDirectory()
	remaining := slices.DeleteFunc(r.manifest.Chains, func(chain format.Chain) bool { return chain.IsClosed })
	recorded := s.config.GetRecordedDirectory()
	for index := range cluster.Cells {
		if cell := &cluster.Cells[index]; cell.Region == r.archive.Region {
			r.addCell(cell, cell.Range, remaining, 0)
		} else {
			r.addDepartedKeys(recorded, cell, remaining)
		}
	}
	pendingCount := len(r.cells) + 1
	finishCell := func() {
		if pendingCount--; pendingCount == 0 {
			r.writeManifest()
		}
	}
	for _, cell := range r.cells {
		r.uploadCell(cell, finishCell)
	}
	finishCell()
}

// addCell adds the upload of keys, which lie in cell. open holds the open chains of all keys.
func (r *round) addCell(cell *directory.Cell, keys keyspace.Range, open []format.Chain, relay directory.NodeID) {
	timeout := minUploadTimeout << min(r.service.failureCountsByCell[cell.ID], maxTimeoutShift)
	added := &cellUpload{nodes: r.listUploaders(cell), request: uploadRequest{
		target: r.target, Cell: cell.ID, Keys: keys, Time: r.time, Timeout: timeout, Relay: relay,
	}}
	for _, chain := range open {
		if chain.Keys.Overlaps(keys) {
			added.request.Chains = append(added.request.Chains, chain.NarrowTo(keys))
		}
	}
	added.isArrival = findCompletePosition(keys, added.request.Chains) == 0
	r.cells = append(r.cells, added)
}

// listUploaders returns the voters of cell, with the avoided ones last. The first voter is the preferred leader, so this
// order spreads the uploads as the balancer spreads the leaders.
func (r *round) listUploaders(cell *directory.Cell) []directory.NodeID {
	var preferred, avoided []directory.NodeID
	for _, voter := range cell.Membership.Voters {
		if node := voter.GetNode(); r.time < r.service.avoidedUntil[node] {
			avoided = append(avoided, node)
		} else {
			preferred = append(preferred, node)
		}
	}
	return append(preferred, avoided...)
}

func (r *round) uploadCell(cell *cellUpload, done func()) {
	node := cell.nodes[cell.attemptCount%len(cell.nodes)]
	cell.attemptCount++
	startedAt := r.service.config.Clock.GetElapsed()
	callJSON(r.service, node, peer.MethodUpload, &cell.request, cell.request.Timeout, func(response uploadResponse, err error) {
		if err == nil {
			err = r.applyResponse(cell, response)
		}
		if err == nil {
			cell.err = nil
			done()
			return
		}
		if r.service.config.Clock.GetElapsed()-startedAt >= cell.request.Timeout/2 {
			r.service.avoidedUntil[node] = r.time + avoidanceDuration.Microseconds()
		}
		// The error of a replica that has answered tells more than the silence of another one.
		if cell.err == nil || !errors.Is(err, peer.ErrNoResponse) {
			cell.err = fmt.Errorf("upload cell %d on node %s: %w", cell.request.Cell, r.service.getNodeName(node), err)
		}
		if cell.attemptCount == len(cell.nodes) && cell.expiredCount > len(cell.nodes)/2 {
			cell.request.AllowsGap = true
		}
		if cell.attemptCount < len(cell.nodes) || cell.request.AllowsGap && cell.attemptCount < 2*len(cell.nodes) {
			r.uploadCell(cell, done)
		} else {
			done()
		}
	})
}

// applyResponse returns nil if the chains of cell are complete.
func (r *round) applyResponse(cell *cellUpload, response uploadResponse) error {
	cell.request.Chains = nil
	for _, chain := range response.Chains {
		if chain.IsClosed {
			cell.closed = append(cell.closed, chain)
		} else {
			cell.request.Chains = append(cell.request.Chains, chain)
		}
	}
	r.addGaps(response.Gaps...)
	if response.IsExpired {
		cell.expiredCount++
	}
	if response.Error != "" {
		return errors.New(response.Error)
	}
	if position := findCompletePosition(cell.request.Keys, cell.request.Chains); position < r.time-maxUploadLag.Microseconds() {
		return fmt.Errorf("the archive has reached only revision %d", position)
	}
	return nil
}

func (r *round) writeManifest() {
	s, manifest := r.service, r.manifest
	report := state.ArchiveReport{Positions: cut.NewUniformPositions(0)}
	report.CompleteThrough = min(r.time, manifest.LastCutSealedAt)
	failureCounts, hasLastCut := map[directory.GroupID]int{}, s.lastCut != nil
	manifest.Chains = nil
	for _, cell := range r.cells {
		if cell.err != nil {
			failureCounts[cell.request.Cell] = s.failureCountsByCell[cell.request.Cell] + 1
			r.problem = cmp.Or(r.problem, cell.err)
		}
		position := findCompletePosition(cell.request.Keys, cell.request.Chains)
		report.CompleteThrough = min(report.CompleteThrough, position)
		hasLastCut = hasLastCut && position > 0 && findHighestPosition(s.lastCut, cell.request.Keys) <= position
		manifest.Chains = append(append(manifest.Chains, cell.closed...), cell.request.Chains...)
		if cell.isArrival {
			r.recordArrival(slices.Concat(cell.closed, cell.request.Chains))
		}
		for _, chain := range cell.request.Chains {
			report.Positions.SetTail(chain.Keys, chain.Through)
		}
	}
	s.failureCountsByCell = failureCounts
	slices.SortStableFunc(manifest.Chains, func(left, right format.Chain) int {
		return cmp.Or(bytes.Compare(left.Keys.Start, right.Keys.Start), cmp.Compare(left.From, right.From))
	})
	if hasLastCut {
		manifest.ArchivedCut = max(manifest.ArchivedCut, s.lastCut.Number)
	}
	if r.archive.Retention > 0 {
		manifest.ExpiredBefore = max(manifest.ExpiredBefore, r.time-r.archive.Retention.Microseconds())
	}
	manifest.Gaps = slices.DeleteFunc(manifest.Gaps, func(gap format.Gap) bool { return gap.Before < manifest.ExpiredBefore })
	report.ArchivedCut, report.HeldCut = manifest.ArchivedCut, manifest.LastCut
	for _, gap := range manifest.Gaps {
		report.Gaps = append(report.Gaps, &cutlinev1.ArchiveGap{
			Start: gap.Keys.Start, End: gap.Keys.End, After: gap.After, Before: gap.Before, Lost: gap.IsLost,
			AfterCut: gap.AfterCut, BeforeCut: gap.BeforeCut,
		})
	}
	r.runOnStore(func() error { return r.writeObject(s.newObjectName(format.ManifestPrefix, r.time), manifest.Encode()) }, func() {
		r.startDueDeletion()
		r.finishRound(report, r.problem)
	})
}

// recordArrival keeps one element for all arrivals of a round.
func (r *round) recordArrival(chains []format.Chain) {
	arrivals := r.manifest.Arrivals
	for _, chain := range chains {
		if len(arrivals) == 0 || arrivals[len(arrivals)-1].Time != r.time {
			arrivals = append(arrivals, format.Arrival{Keys: chain.Keys, From: chain.From, Time: r.time})
		}
		last := &arrivals[len(arrivals)-1]
		last.Keys, last.From = last.Keys.Extend(chain.Keys), min(last.From, chain.From)
	}
	r.manifest.Arrivals = arrivals[max(0, len(arrivals)-maxArrivalCount):]
}

// findHighestPosition covers both views of source.
func findHighestPosition(source *cut.Cut, keys keyspace.Range) int64 {
	first, end := source.Positions.FindOverlap(keys)
	highest := slices.Max(source.Positions.Values[first:end])
	if source.CrossCellKeys.Overlaps(keys) {
		return max(highest, source.Horizon)
	}
	return highest
}

// finishRound does not wait for the root, because the next report replaces a lost one.
func (r *round) finishRound(report state.ArchiveReport, err error) {
	s := r.service
	s.isRunning = false
	s.failureCount++
	if err == nil {
		s.failureCount = 0
	} else {
		s.config.Logger.Warn("a round of uploads to the archive is incomplete", "url", r.archive.URL, "error", err)
	}
	if err = cmp.Or(err, s.deletionErr); err != nil {
		report.Error = cutlinev1.AbbreviateMessage(fmt.Sprintf("coordinator %s: %v", s.getNodeName(s.config.Endpoint.GetNodeID()), err))
	}
	report.SetVersion = r.archive.SetVersion
	s.config.Root.ReportArchive(report, rootCallTimeout, func(error) {})
}
