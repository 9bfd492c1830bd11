package reader

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// maxIdleManifestCount ends the search in a region after that many manifests without a chain that may still grow to
// the position. Keys that have just moved to a region may be absent from its first ones.
const maxIdleManifestCount = 16

// piece is a chain that is narrowed to the keys for which a read uses it.
type piece struct {
	format.Chain
	region *region
	// position is that of the read.
	position int64
	// manifestTime is that of the round from which the chain was taken.
	manifestTime int64
}

// chainSearch finds chains that hold the positions from after through position, for all keys of uncovered.
type chainSearch struct {
	after, position int64
	uncovered       []keyspace.Range
	pieces          []piece
	// inspected and gaps hold what the manifests have for the keys. The chains omit their tables.
	inspected []*format.Chain
	gaps      []format.Gap
}

// findPieces returns pieces in key order that cover keys, and hold the positions from after through position.
func (r *Reader) findPieces(ctx context.Context, keys keyspace.Range, after, position int64) ([]piece, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	search := chainSearch{after: after, position: position, uncovered: keys.Divide(nil)}
	cursors := make([]struct {
		manifest  *format.Manifest
		idleCount int
	}, len(r.regions))
	// Each pass reads the next manifest of every region, because any of them may have owned the keys.
	for hasManifest := true; hasManifest && len(search.uncovered) > 0; {
		hasManifest = false
		for index, source := range r.regions {
			cursor, minTime := &cursors[index], position
			if cursor.manifest != nil {
				minTime = cursor.manifest.Time + 1
			}
			var err error
			if cursor.manifest != nil && cursor.idleCount >= maxIdleManifestCount {
				if minTime, err = search.findArrival(ctx, source, minTime); err != nil {
					return nil, err
				} else if minTime != 0 {
					cursor.idleCount = 0
				}
			}
			if cursor.idleCount >= maxIdleManifestCount {
				cursor.manifest = nil
				continue
			}
			if cursor.manifest, err = source.findManifest(ctx, minTime); err != nil {
				return nil, err
			} else if cursor.manifest == nil {
				cursor.idleCount = maxIdleManifestCount
				continue
			}
			hasManifest = true
			if !search.inspectManifest(cursor.manifest) {
				cursor.idleCount++
			}
		}
		for index, cursor := range cursors {
			if cursor.manifest != nil {
				search.takeChains(r.regions[index], cursor.manifest)
			}
		}
	}
	if len(search.uncovered) > 0 {
		return nil, r.explainFailure(ctx, &search)
	}
	slices.SortFunc(search.pieces, func(left, right piece) int { return bytes.Compare(left.Keys.Start, right.Keys.Start) })
	return search.pieces, nil
}

// findArrival returns the time of the first format.Arrival of source from minTime on that may have the positions, or 0.
func (s *chainSearch) findArrival(ctx context.Context, source *region, minTime int64) (int64, error) {
	latest, err := source.findLatestManifest(ctx)
	if latest == nil {
		return 0, err
	}
	for _, arrival := range latest.Arrivals {
		if arrival.Time >= minTime && arrival.From <= s.position && slices.ContainsFunc(s.uncovered, arrival.Keys.Overlaps) {
			return arrival.Time, nil
		}
	}
	return 0, nil
}

func (s *chainSearch) hasPositions(chain *format.Chain) bool {
	return chain.Contains(s.after) && chain.Contains(s.position)
}

// inspectManifest records the chains and gaps of manifest, and reports whether a later manifest may extend one of those
// chains to the position.
func (s *chainSearch) inspectManifest(manifest *format.Manifest) (mayGrow bool) {
	s.gaps = append(s.gaps, slices.DeleteFunc(slices.Clone(manifest.Gaps), func(gap format.Gap) bool {
		return gap.After >= s.position || gap.Before <= s.after || !slices.ContainsFunc(s.uncovered, gap.Keys.Overlaps)
	})...)
	for _, chain := range manifest.Chains {
		if slices.ContainsFunc(s.uncovered, chain.Keys.Overlaps) {
			mayGrow = mayGrow || chain.Through < s.position && !chain.IsClosed
			chain.Tables = nil
			s.inspected = append(s.inspected, &chain)
		}
	}
	return mayGrow
}

// isSuperseded reports whether a recovery has replaced the cell of chain before the position. A region that is cut off
// continues to archive its cells after they have been recovered elsewhere.
func (s *chainSearch) isSuperseded(chain *format.Chain, keys keyspace.Range) bool {
	return slices.ContainsFunc(s.inspected, func(other *format.Chain) bool {
		return chain.Lineage < other.Lineage && other.Lineage < s.position && other.Keys.Overlaps(keys)
	})
}

// takeChains moves the keys for which manifest has the positions from uncovered to pieces.
func (s *chainSearch) takeChains(source *region, manifest *format.Manifest) {
	for index := range manifest.Chains {
		chain := &manifest.Chains[index]
		if !s.hasPositions(chain) || !slices.ContainsFunc(s.uncovered, chain.Keys.Overlaps) {
			continue
		}
		var remaining []keyspace.Range
		for _, keys := range s.uncovered {
			for _, part := range keys.Divide([][]byte{chain.Keys.Start, chain.Keys.End}) {
				if chain.Keys.Includes(part) && !s.isSuperseded(chain, part) {
					s.pieces = append(s.pieces, piece{Chain: chain.NarrowTo(part), region: source, position: s.position, manifestTime: manifest.Time})
				} else {
					remaining = append(remaining, part)
				}
			}
		}
		s.uncovered = remaining
	}
}

// explainFailure returns the error for the first keys that search has not covered.
func (r *Reader) explainFailure(ctx context.Context, search *chainSearch) error {
	keys := search.uncovered[0]
	settings, err := r.findSettings(ctx, search.position)
	if err != nil {
		return err
	}
	cell := settings.Directory.Cells[settings.Directory.FindCellIndex(keys.Start)]
	keys = keys.Intersect(cell.Range)
	subject := fmt.Sprintf("the keys %v at revision %s", keys, formatRevision(search.position))
	if search.after < search.position {
		subject = fmt.Sprintf("the writes to %v after revision %s", keys, formatRevision(search.after))
	}
	for _, gap := range search.gaps {
		if !gap.Keys.Contains(keys.Start) {
			continue
		}
		cause := "a gap"
		if gap.IsLost {
			cause = "the lost interval of a recovery"
		}
		return cutlinev1.Errorf(codeExpired, "the archive lacks %s: it has %s, after revision %s and before %s",
			subject, cause, formatRevision(gap.After), formatRevision(gap.Before))
	}
	if !slices.ContainsFunc(r.regions, func(source *region) bool { return source.identity.Region == cell.Region }) {
		return cutlinev1.Errorf(codeInvalid, "%s are in region %q; add the archive of that region", subject, cell.Region)
	}
	for _, chain := range search.inspected {
		if chain.From > search.after && chain.Keys.Contains(keys.Start) {
			return cutlinev1.Errorf(codeExpired, "the archive lacks %s: it has them from revision %s on; "+
				"the earlier ones have expired, were never archived, or are in the archive of another region", subject, formatRevision(chain.From))
		}
	}
	return cutlinev1.Errorf(codeUnavailable, "the archive of region %q does not have %s yet; "+
		"without a snapshot, a read uses the newest archived cut", cell.Region, subject)
}

func formatRevision(revision int64) string {
	return fmt.Sprintf("%d (%s)", revision, time.UnixMicro(revision).UTC().Format(time.RFC3339))
}
