package reader

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"sort"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

// Tables are sorted by key, and a feed by cut, revision and key. A feed therefore works in passes:
//
//  1. It queues the next cuts, and reads the versions between the last completed cut and the last queued one.
//  2. Whenever those exceed maxBatchBytes, it sorts them, and drops the later half and all that follows it.
//  3. It delivers the rest. The next pass skips the changes through the last delivered one.
const (
	defaultMaxBatchBytes = 128 << 20
	// maxQueuedPositionCount bounds the positions of the queued cuts. Each cut counts cutOverheadCount more.
	maxQueuedPositionCount = 4 << 20
	cutOverheadCount       = 32
	// The first pass has firstCutCount cuts. Each later one has twice as many, or as many as fitted.
	firstCutCount = 256
	// changeOverheadBytes approximates the memory of a change besides its key and value.
	changeOverheadBytes = 256
	// responseChangeCount is the number of changes after which a response ends.
	responseChangeCount = 4096
)

// cutChange is a change, and the first cut that contains it.
type cutChange struct {
	cut uint64
	// revision saves a sort most accesses of Change.
	revision int64
	*cutlinev1.Change
}

func compareChanges(left, right cutChange) int {
	if order := cmp.Or(cmp.Compare(left.cut, right.cut), cmp.Compare(left.revision, right.revision)); order != 0 {
		return order
	}
	return bytes.Compare(left.Key, right.Key)
}

// feed is one read of changes.
type feed struct {
	reader  *Reader
	request *cutlinev1.ChangesRequest
	keys    keyspace.Range
	// getName returns the name of a principal.
	getName func(id uint32) (string, bool)

	// completed has the positions of the last cut that was delivered completely, and queued holds its next successors.
	completed *cut.Cut
	queued    []*cut.Cut
	// lastDelivered has no Change before the first delivery.
	lastDelivered cutChange

	// batch holds the changes of this pass. It omits those from firstDropped on, if that has a Change.
	batch        []cutChange
	batchBytes   int
	firstDropped cutChange
}

// Changes passes the responses of Feed.Changes to visit, until that returns false. request needs FromCut, and ends
// with the newest archived cut by default. The responses have no resume token.
func (r *Reader) Changes(ctx context.Context, request *cutlinev1.ChangesRequest, visit func(*cutlinev1.ChangesResponse) bool) error {
	if request.FromCut == nil || len(request.ResumeToken) > 0 {
		return cutlinev1.Errorf(codeInvalid, "a feed from an archive needs the cut after which it starts, and takes no resume token")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := &feed{reader: r, request: request, keys: apimodel.ConvertRange(request.Range)}
	lastNumber, err := f.startFeed(ctx)
	if err != nil || !visit(&cutlinev1.ChangesResponse{CompletedCut: *request.FromCut}) {
		return err
	}
	pullCut, stopPulling := iter.Pull2(r.iterateCuts(ctx, *request.FromCut+1))
	defer stopPulling()
	// cutErr is the error of the cut after f.queued. It follows the changes before that cut, as in a cluster.
	var cutErr error
	maxCutCount := max(1, maxQueuedPositionCount/(len(f.completed.Positions.Values)+cutOverheadCount))
	for number, cutCount := *request.FromCut, min(firstCutCount, maxCutCount); number < lastNumber; {
		for cutErr == nil && len(f.queued) < cutCount && number+uint64(len(f.queued)) < lastNumber {
			var next *cut.Cut
			if next, cutErr, _ = pullCut(); cutErr == nil {
				f.queued = append(f.queued, next)
				maxCutCount = max(1, maxQueuedPositionCount/(len(next.Positions.Values)+cutOverheadCount))
				cutCount = min(cutCount, maxCutCount)
			}
		}
		if cutCount = min(cutCount, len(f.queued)); cutCount == 0 {
			return cutErr
		}
		if err := f.collectBatch(ctx, f.queued[:cutCount]); err != nil {
			if cutCount /= 2; cutCount == 0 || r.ClassifyError(err).Code != codeExpired {
				return err
			}
			continue // The cuts before the gap are still delivered.
		}
		completedCount := cutCount
		if cutCount = min(2*cutCount, maxCutCount); f.firstDropped.Change != nil {
			completedCount = int(f.firstDropped.cut - number - 1)
			cutCount = completedCount + 1
		}
		if completedCount > 0 {
			f.completed, f.queued = f.queued[completedCount-1], f.queued[completedCount:]
			number += uint64(completedCount)
		}
		if !f.deliverBatch(number, visit) {
			break
		}
	}
	return nil
}

// startFeed checks that the last cut is archived, and returns its number.
func (f *feed) startFeed(ctx context.Context) (lastNumber uint64, err error) {
	last := &cutlinev1.Snapshot{AsReported: f.request.AsReported}
	if f.request.ToCut != nil {
		last.Selector = &cutlinev1.Snapshot_Cut{Cut: *f.request.ToCut}
	}
	if last, err = f.reader.ResolveSnapshot(ctx, f.keys, last); err != nil {
		return 0, err
	}
	if *f.request.FromCut > last.GetCut() {
		if f.request.ToCut == nil {
			return 0, cutlinev1.Errorf(codeUnavailable, "the archive does not have cut %d yet; its newest cut is %d", *f.request.FromCut, last.GetCut())
		}
		return 0, cutlinev1.Errorf(codeInvalid, "the feed starts after cut %d, which is above its last cut %d", *f.request.FromCut, last.GetCut())
	}
	f.completed = cut.New(0, 0, cut.Positions{Starts: [][]byte{nil}, Values: []int64{0}})
	if last.GetCut() == 0 {
		return 0, nil
	}
	if _, err := f.reader.findSnapshotPieces(ctx, f.keys, last); err != nil && f.reader.ClassifyError(err).Code != codeExpired {
		return 0, err
	}
	settings, err := f.reader.findSnapshotSettings(ctx, last)
	if err != nil {
		return 0, err
	}
	f.getName = settings.Directory.Access.GetName
	if number := settings.Directory.ResolveFeedStart(*f.request.FromCut); number > 0 {
		f.completed, err = f.reader.findCut(ctx, number)
	}
	return last.GetCut(), err
}

// collectBatch fills f.batch with the first undelivered changes of cuts, in order.
func (f *feed) collectBatch(ctx context.Context, cuts []*cut.Cut) error {
	f.batch, f.batchBytes, f.firstDropped = nil, 0, cutChange{}
	type interval struct {
		keys           keyspace.Range
		after, through int64
	}
	var unread []interval
	for outer, after := range iteratePositions(f.completed, f.keys, f.request.AsReported) {
		for keys, through := range iteratePositions(cuts[len(cuts)-1], outer, f.request.AsReported) {
			unread = append(unread, interval{keys, after, through})
		}
	}
	// This order reads the manifests by time.
	for ; len(unread) > 0; unread = unread[1:] {
		next := unread[0]
		if next.after >= next.through {
			continue
		}
		pieces, err := f.reader.findPieces(ctx, next.keys, next.after, next.after+1)
		if err != nil {
			return err
		}
		for _, source := range pieces {
			source.position = min(source.Through, next.through)
			if err := f.collectPiece(ctx, &source, next.after, cuts); err != nil {
				return f.reader.checkExpiry(ctx, &source, err)
			}
			unread = append(unread, interval{source.Keys, source.position, next.through})
		}
	}
	slices.SortFunc(f.batch, compareChanges)
	return nil
}

// collectPiece adds the versions of source above after.
func (f *feed) collectPiece(ctx context.Context, source *piece, after int64, cuts []*cut.Cut) error {
	readers, err := source.openTables(ctx, after)
	if err != nil {
		return err
	}
	var nameErr error
	getName := func(id uint32) string {
		if id == 0 {
			return ""
		}
		name, isKnown := f.getName(id)
		if !isKnown {
			nameErr = cutlinev1.Errorf(codeUnavailable, "the archive does not have the name of principal %d yet", id)
		}
		return name
	}
	var candidate cutlinev1.Change
	err = history.ReadExportedVersions(readers, source.Keys, after, source.position, func(version *record.Record) bool {
		if cell.IsLeaseVersion(version) || f.request.Partition != nil && !f.request.Partition.ContainsKey(version.Key) {
			return true
		}
		index := sort.Search(len(cuts), func(index int) bool {
			return cuts[index].GetSnapshotPosition(version.Key, f.request.AsReported) >= version.Revision
		})
		candidate.Key = version.Key
		added := cutChange{cuts[index].Number, version.Revision, &candidate}
		isDelivered := f.lastDelivered.Change != nil && compareChanges(added, f.lastDelivered) <= 0
		if isDelivered || f.firstDropped.Change != nil && compareChanges(added, f.firstDropped) >= 0 {
			return true
		}
		added.Change = new(cutlinev1.Change)
		apimodel.SetChange(added.Change, version, getName)
		added.Key, added.Value = bytes.Clone(added.Key), bytes.Clone(added.Value)
		f.addChange(added)
		return true
	})
	return cmp.Or(err, nameErr)
}

func getChangeBytes(change cutChange) int {
	return len(change.Key) + len(change.Value) + changeOverheadBytes
}

func (f *feed) addChange(added cutChange) {
	f.batch = append(f.batch, added)
	if f.batchBytes += getChangeBytes(added); f.batchBytes <= f.reader.maxBatchBytes {
		return
	}
	slices.SortFunc(f.batch, compareChanges)
	for last := len(f.batch) - 1; last > 0 && f.batchBytes > f.reader.maxBatchBytes/2; last-- {
		f.firstDropped = f.batch[last]
		f.batchBytes -= getChangeBytes(f.firstDropped)
		f.batch = slices.Delete(f.batch, last, last+1)
	}
}

// deliverBatch passes f.batch to visit, after which the cuts through completedNumber are complete.
func (f *feed) deliverBatch(completedNumber uint64, visit func(*cutlinev1.ChangesResponse) bool) (shouldContinue bool) {
	for changes := range slices.Chunk(f.batch, responseChangeCount) {
		f.lastDelivered = changes[len(changes)-1]
		response := &cutlinev1.ChangesResponse{CompletedCut: f.lastDelivered.cut - 1, Incomplete: true}
		for index, change := range changes {
			if index == 0 || change.cut != changes[index-1].cut {
				response.Cuts = append(response.Cuts, &cutlinev1.CutChanges{Cut: change.cut})
			}
			part := response.Cuts[len(response.Cuts)-1]
			part.Changes = append(part.Changes, change.Change)
		}
		if !visit(response) {
			return false
		}
	}
	return visit(&cutlinev1.ChangesResponse{CompletedCut: completedNumber, Incomplete: f.lastDelivered.cut > completedNumber})
}
