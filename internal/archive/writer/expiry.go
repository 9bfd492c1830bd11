package writer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	// Expired objects are deleted deletionsPerRetention times in a retention, and at least once in maxDeletionInterval.
	deletionsPerRetention = 10
	maxDeletionInterval   = time.Hour
	// The first retained manifest names all older objects that its successors do. Rounds that overlap it continue an earlier
	// manifest instead, so overlapCount manifests are read.
	overlapCount = 8
)

// startDueDeletion follows the write of r.manifest, which announces the expiry. Without a majority of the root nothing is
// deleted, because a pin may be unknown.
func (r *round) startDueDeletion() {
	s := r.service
	interval := min(r.archive.Retention/deletionsPerRetention, maxDeletionInterval)
	if r.archive.Retention == 0 {
		s.deletionErr = nil
	}
	if r.archive.Retention == 0 || s.isDeleting || r.time-s.deletedAt < interval.Microseconds() {
		return
	}
	s.isDeleting, s.deletedAt = true, r.time
	s.config.Root.ListArchivePins(rootCallTimeout, func(pins []state.ArchivePin, err error) {
		s.config.StoreWorkers.Post(func() {
			if err == nil {
				err = deleteExpiredObjects(s.ctx, r.store, r.manifest, pins)
			}
			if err != nil {
				err = fmt.Errorf("delete expired objects: %w", err)
				s.config.Logger.Warn("the archive keeps expired objects", "url", r.archive.URL, "error", err)
			}
			s.config.Loop.Post(func() { s.isDeleting, s.deletionErr = false, err })
		})
	})
}

// expiry collects the names of the objects before latest.ExpiredBefore that are still needed.
type expiry struct {
	ctx    context.Context
	store  objectstore.Store
	latest *format.Manifest
	isKept map[string]bool
}

// deleteExpiredObjects deletes the objects before latest.ExpiredBefore that no later manifest and none of pins needs.
func deleteExpiredObjects(ctx context.Context, store objectstore.Store, latest *format.Manifest, pins []state.ArchivePin) error {
	e := &expiry{ctx: ctx, store: store, latest: latest, isKept: map[string]bool{}}
	everything := state.ArchivePin{HighestPosition: latest.Time}
	e.keepObjects(latest, everything)
	remainingCount := overlapCount
	err := e.visitManifests(latest.ExpiredBefore, func(_ string, manifest *format.Manifest) bool {
		e.keepObjects(manifest, everything)
		remainingCount--
		return remainingCount > 0
	})
	for index := 0; index < len(pins) && err == nil; index++ {
		err = e.keepPin(pins[index])
	}
	if err != nil {
		return err
	}
	// Manifests go first, so an interruption leaves none whose tables are missing.
	for _, prefix := range []string{format.ManifestPrefix, format.DataPrefix} {
		if err := e.deleteTimedObjects(prefix); err != nil {
			return err
		}
	}
	return e.deleteCuts(pins)
}

func (e *expiry) visitManifests(minTime int64, visit func(name string, manifest *format.Manifest) bool) error {
	for object, err := range format.ListTimedObjects(e.ctx, e.store, format.ManifestPrefix, minTime) {
		var manifest *format.Manifest
		if err == nil {
			manifest, err = format.ReadManifest(e.ctx, e.store, object.GetName(), e.latest.Identity)
		}
		if err != nil || !visit(object.GetName(), manifest) {
			return err
		}
	}
	return nil
}

// keepObjects keeps the settings of manifest, and the tables that a read of pin needs.
func (e *expiry) keepObjects(manifest *format.Manifest, pin state.ArchivePin) {
	e.isKept[manifest.SettingsName] = true
	for _, chain := range manifest.Chains {
		if chain.From > pin.HighestPosition || chain.Through < pin.LowestPosition || !chain.Keys.Overlaps(pin.Keys) {
			continue
		}
		for _, table := range chain.Tables {
			if table.After < pin.HighestPosition && table.Keys.Overlaps(pin.Keys) {
				e.isKept[table.Name] = true
			}
		}
	}
}

func (e *expiry) keepPin(pin state.ArchivePin) error {
	err := e.keepPinFrom(pin, pin.LowestPosition)
	for _, arrival := range e.latest.Arrivals {
		if err == nil && arrival.From <= pin.HighestPosition && pin.LowestPosition < arrival.Time && arrival.Keys.Overlaps(pin.Keys) {
			err = e.keepPinFrom(pin, arrival.Time)
		}
	}
	return err
}

// keepPinFrom keeps the manifests that a reader of pin visits. It continues one manifest further than that reader mostly
// does, because the keys of a cell that has just moved into the region have no chain before that one.
func (e *expiry) keepPinFrom(pin state.ArchivePin, minTime int64) error {
	if minTime >= e.latest.ExpiredBefore {
		return nil
	}
	completeCount := 0
	return e.visitManifests(minTime, func(name string, manifest *format.Manifest) bool {
		e.isKept[name] = true
		e.keepObjects(manifest, pin)
		isBehind := slices.ContainsFunc(manifest.Chains, func(chain format.Chain) bool {
			return !chain.IsClosed && chain.Through < pin.HighestPosition && chain.Keys.Overlaps(pin.Keys)
		})
		if !isBehind && manifest.Time >= pin.HighestPosition {
			completeCount++
		}
		return completeCount < 2 && manifest.Time < e.latest.ExpiredBefore
	})
}

func (e *expiry) deleteTimedObjects(prefix string) error {
	for object, err := range format.ListTimedObjects(e.ctx, e.store, prefix, 0) {
		if err != nil || object.Time >= e.latest.ExpiredBefore {
			return err
		}
		if name := object.GetName(); !e.isKept[name] {
			if err := e.store.Delete(e.ctx, name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *expiry) deleteCuts(pins []state.ArchivePin) error {
	slices.SortFunc(pins, func(left, right state.ArchivePin) int { return cmp.Compare(left.CutNumber, right.CutNumber) })
	for object, err := range format.ListCutsObjects(e.ctx, e.store, 0) {
		if err != nil || object.SealedAt >= e.latest.ExpiredBefore {
			return err
		}
		index, _ := slices.BinarySearchFunc(pins, object.First, func(pin state.ArchivePin, number uint64) int { return cmp.Compare(pin.CutNumber, number) })
		if index == len(pins) || pins[index].CutNumber > object.Last {
			if err := e.store.Delete(e.ctx, object.GetName()); err != nil {
				return err
			}
		}
	}
	return nil
}
