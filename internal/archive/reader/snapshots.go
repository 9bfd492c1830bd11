package reader

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// maxOverlappingCount bounds the objects of cuts that two writers can have stored around one number.
const maxOverlappingCount = 4

// ResolveSnapshot returns the cut or the time that snapshot selects for keys. The default is the newest cut that is
// complete in all regions of r that have cells.
func (r *Reader) ResolveSnapshot(ctx context.Context, keys keyspace.Range, snapshot *cutlinev1.Snapshot) (*cutlinev1.Snapshot, error) {
	if snapshot.GetSelector() != nil && snapshot.GetPin() == "" {
		return snapshot, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	settings, archivedCuts, err := r.readNewestSettings(ctx)
	if err != nil {
		return nil, err
	}
	if snapshot.GetPin() == "" {
		number := selectDefaultCut(archivedCuts, settings.Directory)
		if number == 0 {
			return nil, cutlinev1.Errorf(codeUnavailable, "no cut is archived in all regions yet")
		}
		return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: number}, AsReported: snapshot.GetAsReported()}, nil
	}
	index := slices.IndexFunc(settings.Pins, func(pin *cutlinev1.Pin) bool { return pin.Name == snapshot.GetPin() })
	if index < 0 {
		return nil, cutlinev1.Errorf(codeExpired, "the archive has no pin %q; a new pin is archived in the next round, "+
			"and that of a prefix administrator is named ~PRINCIPAL//NAME", snapshot.GetPin())
	}
	pin := settings.Pins[index]
	if pinned := apimodel.ConvertRange(pin.Range); !keys.IsEmpty() && !pinned.Includes(keys) {
		return nil, cutlinev1.Errorf(codeInvalid, "pin %q keeps only the keys %v; limit the read to them", pin.Name, pinned)
	}
	return &cutlinev1.Snapshot{Selector: pin.Snapshot.GetSelector(), AsReported: snapshot.AsReported}, nil
}

// readNewestSettings also returns the archived cut of each region. A region that is cut off from the root repeats outdated
// settings, so the newest cut selects them, and not the time. It requires r.mutex.
func (r *Reader) readNewestSettings(ctx context.Context) (_ *format.Settings, archivedCuts map[string]uint64, _ error) {
	archivedCuts, newest, newestStore := map[string]uint64{}, new(format.Manifest), r.regions[0].store
	for _, source := range r.regions {
		manifest, err := source.findLatestManifest(ctx)
		if err != nil {
			return nil, nil, err
		}
		manifest = cmp.Or(manifest, new(format.Manifest))
		archivedCuts[source.identity.Region] = max(archivedCuts[source.identity.Region], manifest.ArchivedCut)
		if cmp.Or(cmp.Compare(manifest.LastCut, newest.LastCut), cmp.Compare(manifest.Time, newest.Time)) > 0 {
			newest, newestStore = manifest, source.store
		}
	}
	if newest.SettingsName == "" {
		return nil, nil, cutlinev1.Errorf(codeUnavailable, "no cut is archived in all regions yet")
	}
	settings, err := format.ReadSettings(ctx, newestStore, newest.SettingsName)
	return settings, archivedCuts, err
}

// selectDefaultCut returns the lowest of archivedCuts, by region. It prefers the regions that have cells in cluster, because
// the archive of a lost region ends with cuts and writes that the recovery has given up.
func selectDefaultCut(archivedCuts map[string]uint64, cluster *directory.Directory) uint64 {
	var numbers []uint64
	for index := range cluster.Cells {
		if number, isGiven := archivedCuts[cluster.Cells[index].Region]; isGiven {
			numbers = append(numbers, number)
		}
	}
	if len(numbers) == 0 {
		numbers = slices.Collect(maps.Values(archivedCuts))
	}
	return slices.Min(numbers)
}

// findSnapshotPieces returns pieces in key order that hold all of keys in snapshot.
func (r *Reader) findSnapshotPieces(ctx context.Context, keys keyspace.Range, snapshot *cutlinev1.Snapshot) (pieces []piece, _ error) {
	snapshot, err := r.ResolveSnapshot(ctx, keys, snapshot)
	if err != nil {
		return nil, err
	}
	if selector, isTime := snapshot.Selector.(*cutlinev1.Snapshot_AsOf); isTime {
		settings, err := r.findSnapshotSettings(ctx, snapshot)
		if err != nil {
			return nil, err
		}
		if selector.AsOf <= 0 {
			return nil, cutlinev1.Errorf(codeInvalid, "as_of is %d; it must be positive", selector.AsOf)
		} else if failure := apimodel.CheckExistedAt(settings.Directory, "as_of", selector.AsOf); failure != nil {
			return nil, failure
		}
		if pieces, err = r.findPieces(ctx, keys, selector.AsOf, selector.AsOf); err != nil {
			return nil, err
		}
		return pieces, r.checkLostTransactions(ctx, pieces, settings.Directory.ListCrossCellKeys())
	}
	found, err := r.findCut(ctx, snapshot.GetCut())
	if err != nil {
		return nil, err
	}
	for part, position := range iteratePositions(found, keys, snapshot.AsReported) {
		added, err := r.findPieces(ctx, part, position, position)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, added...)
	}
	return pieces, r.checkLostTransactions(ctx, pieces, found.CrossCellKeys)
}

// iteratePositions yields the parts of keys in order, with their positions in one view of source.
func iteratePositions(source *cut.Cut, keys keyspace.Range, asReported bool) iter.Seq2[keyspace.Range, int64] {
	if asReported {
		source = &cut.Cut{Positions: source.Positions}
	}
	return func(yield func(keyspace.Range, int64) bool) {
		for part, position := range source.IterateSnapshotRanges(keys) {
			if !yield(part.Intersect(keys), position) {
				return
			}
		}
	}
}

// GetCut returns the cut with number, and its positions for keys.
func (r *Reader) GetCut(ctx context.Context, number uint64, keys *cutlinev1.KeyRange) (*cutlinev1.Cut, error) {
	found, err := r.findCut(ctx, number)
	if err != nil {
		return nil, err
	}
	return apimodel.BuildCutMessage(found, keys), nil
}

func (r *Reader) findCut(ctx context.Context, number uint64) (*cut.Cut, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastCut == nil || r.lastCut.Number != number {
		for found, err := range r.iterateCuts(ctx, number) {
			if err != nil {
				return nil, err
			}
			r.lastCut = found
			break
		}
	}
	return r.lastCut, nil
}

// iterateCuts yields the consecutive cuts from number on, and then the error for the first one that is missing.
func (r *Reader) iterateCuts(ctx context.Context, number uint64) iter.Seq2[*cut.Cut, error] {
	return func(yield func(*cut.Cut, error) bool) {
		for shouldContinue := true; shouldContinue; {
			firstNumber := number
			segments, err := r.readCuts(ctx, number)
			for index := 0; index < len(segments) && shouldContinue && err == nil; index++ {
				err = segments[index].VisitFrom(number, func(next *cut.Cut) bool {
					if next.Number == number {
						number++
						shouldContinue = yield(next.Clone(), nil)
					}
					return shouldContinue
				})
			}
			if err == nil && number == firstNumber {
				err = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "the archive is damaged: the object of cut %d lacks it", number)
			}
			if err != nil && shouldContinue {
				yield(nil, err)
				return
			}
		}
	}
}

// readCuts returns the segments of an object that holds the cut with number. Each region has all cuts that it has received.
func (r *Reader) readCuts(ctx context.Context, number uint64) ([]cut.Segment, error) {
	var nextNumber uint64
	for _, source := range r.regions {
		listedCount := 0
		for object, err := range format.ListCutsObjects(ctx, source.store, number) {
			if err != nil {
				return nil, err
			}
			if object.First <= number {
				return format.ReadCuts(ctx, source.store, object.GetName(), source.identity)
			}
			nextNumber = min(cmp.Or(nextNumber, object.First), object.First)
			if listedCount++; listedCount == maxOverlappingCount {
				break
			}
		}
	}
	if nextNumber == 0 {
		return nil, cutlinev1.Errorf(codeUnavailable, "the archive does not have cut %d yet; without a snapshot, a read uses the newest archived cut", number)
	}
	return nil, cutlinev1.Errorf(codeExpired, "the archive lacks cut %d, and continues with cut %d: "+
		"the cut has expired, was never archived, was lost in a recovery, or its object is missing", number, nextNumber)
}

// findSnapshotSettings returns the first settings after snapshot, which is a cut or a time.
func (r *Reader) findSnapshotSettings(ctx context.Context, snapshot *cutlinev1.Snapshot) (*format.Settings, error) {
	minTime := snapshot.GetAsOf()
	if _, isTime := snapshot.GetSelector().(*cutlinev1.Snapshot_AsOf); !isTime {
		found, err := r.findCut(ctx, snapshot.GetCut())
		if err != nil {
			return nil, err
		}
		minTime = max(found.SealedAt, found.HighestPosition)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.findSettings(ctx, minTime)
}

// findSettings returns the settings of the first manifests from minTime on, or of the last ones if there are none. A
// region that is cut off archives outdated settings, so those with the highest version are chosen. It requires r.mutex.
func (r *Reader) findSettings(ctx context.Context, minTime int64) (*format.Settings, error) {
	if r.lastSettings != nil && r.lastSettingsTime == minTime {
		return r.lastSettings, nil
	}
	newest, err := r.selectSettings(ctx, func(source *region) (*format.Manifest, error) { return source.findManifest(ctx, minTime) })
	if newest != nil {
		r.lastSettings, r.lastSettingsTime = newest, minTime
	} else if err == nil {
		newest, err = r.selectSettings(ctx, func(source *region) (*format.Manifest, error) { return source.findLatestManifest(ctx) })
	}
	if newest == nil && err == nil {
		err = cutlinev1.Errorf(codeUnavailable, "the archive has no manifest with settings yet")
	}
	return newest, err
}

func (r *Reader) selectSettings(ctx context.Context, findManifest func(*region) (*format.Manifest, error)) (newest *format.Settings, _ error) {
	for _, source := range r.regions {
		manifest, err := findManifest(source)
		if err != nil {
			return nil, err
		} else if manifest == nil || manifest.SettingsName == "" {
			continue
		}
		settings, err := format.ReadSettings(ctx, source.store, manifest.SettingsName)
		if err != nil {
			return nil, err
		}
		if newest == nil || settings.Directory.Version > newest.Directory.Version {
			newest = settings
		}
	}
	return newest, nil
}

// GetSettings returns the settings that were archived first after snapshot, a cut or a time, as an administrator sees them.
func (r *Reader) GetSettings(ctx context.Context, snapshot *cutlinev1.Snapshot) (*cutlinev1.ArchivedSettings, error) {
	settings, err := r.findSnapshotSettings(ctx, snapshot)
	if err != nil {
		return nil, err
	}
	cluster := settings.Directory
	described := &cutlinev1.ArchivedSettings{
		Settings: &cutlinev1.GetSettingsResponse{
			Rules: apimodel.ListRules(cluster), Schedules: &cutlinev1.ListPinSchedulesResponse{Schedules: settings.Schedules}, Confirmed: true,
		},
		Access:  (*access.Rights)(nil).ListRules(&cluster.Access, ""),
		Restore: apimodel.BuildRestoreStatus(cluster),
	}
	for index := range cluster.Namespaces {
		described.Namespaces = append(described.Namespaces, apimodel.DescribeNamespace(cluster, &cluster.Namespaces[index]))
	}
	for _, cell := range cluster.Cells[1:] {
		described.Boundaries = append(described.Boundaries, cell.Range.Start)
	}
	return described, nil
}
