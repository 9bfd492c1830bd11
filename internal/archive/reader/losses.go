package reader

import (
	"context"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// A round that started up to recoveryMargin before the end of a lost interval may have uploaded after the recovery.
	recoveryMargin = time.Minute
	// maxDirectoryAge is the time for which a Reader reuses the newest directory.
	maxDirectoryAge = 10 * time.Second
)

// checkLostTransactions fails if pieces have lost writes to the keys of crossCell, and other keys of crossCell were uploaded
// after the recovery. Those lack their part of each transaction that the recovery has aborted, so the snapshot would have
// only half of it. Other lost writes stay readable, because the archive may be their only copy.
func (r *Reader) checkLostTransactions(ctx context.Context, pieces []piece, crossCell keyspace.Set) error {
	isChecked := map[[2]int64]bool{}
	for index := range pieces {
		source := &pieces[index]
		if !crossCell.Overlaps(source.Keys) {
			continue
		}
		cluster, err := r.findNewestDirectory(ctx)
		if err != nil {
			return err
		}
		lost, isLost := findLostInterval(cluster, source)
		check := [2]int64{source.position, lost.Through}
		if !isLost || isChecked[check] {
			continue
		}
		isChecked[check] = true
		isAfterRecovery := func(other piece) bool {
			// The interval of a later recovery can include the position too, as that of an emptied cell does.
			otherLost, isFound := findLostInterval(cluster, &other)
			isAlsoLost := isFound && otherLost.Through <= lost.Through+recoveryMargin.Microseconds()
			return !isAlsoLost && other.manifestTime >= lost.Through-recoveryMargin.Microseconds()
		}
		for _, declared := range crossCell {
			for _, keys := range declared.Divide(listCellStarts(cluster, declared)) {
				// Keys that these archives lack are in no snapshot.
				others, err := r.findPieces(ctx, keys, source.position, source.position)
				if err != nil && cutlinev1.FindError(err) == nil {
					return err
				}
				if slices.ContainsFunc(others, isAfterRecovery) {
					return cutlinev1.Errorf(codeExpired, "revision %d of the keys %v is in %s, which may have aborted parts of transactions across cells; "+
						"read an earlier snapshot, or only the archive of a lost region", source.position, source.Keys, lost.DescribeRevisions())
				}
			}
		}
	}
	return nil
}

func listCellStarts(cluster *directory.Directory, keys keyspace.Range) (starts [][]byte) {
	for _, cell := range cluster.ListCellsInside(keys) {
		starts = append(starts, cell.Range.Start)
	}
	return starts
}

// findLostInterval returns the lost interval that contains the position of source for some of its keys.
func findLostInterval(cluster *directory.Directory, source *piece) (_ directory.LostInterval, isFound bool) {
	for _, cell := range cluster.ListOverlappingCells(source.Keys) {
		if cell.Losses == nil {
			continue
		}
		if lost, _ := directory.FindNextLostInterval(cell.Losses.Intervals, source.position); lost.Contains(source.position) {
			return lost, true
		}
	}
	return directory.LostInterval{}, false
}

func (r *Reader) findNewestDirectory(ctx context.Context) (*directory.Directory, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.newestDirectoryReadAt) > maxDirectoryAge {
		settings, _, err := r.readNewestSettings(ctx)
		if err != nil {
			return nil, err
		}
		r.newestDirectory, r.newestDirectoryReadAt = settings.Directory, time.Now()
	}
	return r.newestDirectory, nil
}
