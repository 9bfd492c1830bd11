package state

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// The source of a recovered root may lack pins whose history the survivors still keep. Its retention would make them
// collect that history, so the recovery creates those pins again.

// maxHeldPartCount bounds the size of a survey. The pin of a cut can have another position in each cell.
const maxHeldPartCount = 16

// HeldPin is a range of a pin that a node keeps below the floor.
type HeldPin struct {
	Name     string         `json:"name"`
	Keys     keyspace.Range `json:"keys"`
	Position int64          `json:"position"`
	// RootIndex is that of the retention of the node.
	RootIndex uint64 `json:"root_index"`
}

// ListHeldPins returns the parts of pins that alone keep some history in retention.
func ListHeldPins(retention *cut.Retention) (held []HeldPin) {
	// The views of a cut are pins with the same name, whose parts count together.
	for _, pin := range retention.Pins {
		for index, position := range pin.Positions.Values {
			if keys := pin.Positions.GetRange(index); 0 < position && position < retention.GetFloor(keys) {
				held = append(held, HeldPin{Name: pin.Name, Keys: keys, Position: position, RootIndex: retention.RootIndex})
			}
		}
	}
	return MergeHeldPins(held)
}

// MergeHeldPins sorts parts by name, and joins adjacent ones with the same position. It omits each pin that still
// exceeds maxHeldPartCount.
func MergeHeldPins(parts []HeldPin) (merged []HeldPin) {
	slices.SortFunc(parts, func(left, right HeldPin) int {
		return cmp.Or(strings.Compare(left.Name, right.Name), cmp.Compare(left.Position, right.Position),
			bytes.Compare(left.Keys.Start, right.Keys.Start))
	})
	for _, part := range parts {
		if last := len(merged) - 1; last < 0 || !merged[last].joinPart(part) {
			merged = append(merged, part)
		}
	}
	partCounts := countParts(merged)
	return slices.DeleteFunc(merged, func(pin HeldPin) bool { return partCounts[pin.Name] > maxHeldPartCount })
}

// joinPart extends p by next, which does not start before p, and reports whether that is possible.
func (p *HeldPin) joinPart(next HeldPin) bool {
	isAdjacent := p.Keys.EndsAfter(next.Keys.Start) || bytes.Equal(p.Keys.End, next.Keys.Start)
	if p.Name != next.Name || p.Position != next.Position || !isAdjacent {
		return false
	}
	if len(p.Keys.End) > 0 && next.Keys.EndsAfter(p.Keys.End) {
		p.Keys.End = next.Keys.End
	}
	p.RootIndex = max(p.RootIndex, next.RootIndex)
	return true
}

func countParts(parts []HeldPin) map[string]int {
	counts := make(map[string]int)
	for _, part := range parts {
		counts[part.Name]++
	}
	return counts
}

// selectLostPins returns the parts of those of held that s lacks, unless s has deleted them. It renames each divided pin whose
// parts would take the name of another pin, because restorePins omits such a part.
func (s *State) selectLostPins(held []HeldPin) []HeldPin {
	lost := s.selectMissingPins(slices.DeleteFunc(slices.Clone(held), func(part HeldPin) bool { return part.RootIndex <= s.Index }))
	partCounts := countParts(lost)
	isInUse := func(name string) bool {
		_, isFound := s.findPinIndex(name)
		return isFound || partCounts[name] > 0
	}
	for _, name := range slices.Sorted(maps.Keys(partCounts)) {
		partCount, hasCollision := partCounts[name], false
		for number := 1; partCount > 1 && number <= partCount; number++ {
			hasCollision = hasCollision || isInUse(formatPartName(name, number))
		}
		if !hasCollision {
			continue
		}
		_, hasEarlierPin := s.findPinIndex(name)
		number := 1
		for index := range lost {
			if lost[index].Name != name {
				continue
			}
			// One part keeps the name, so that restorePins removes the pin that the lost root has deleted.
			if hasEarlierPin && !s.keepsPart(lost[index]) {
				hasEarlierPin = false
				continue
			}
			for isInUse(formatPartName(name, number)) {
				number++
			}
			lost[index].Name = formatPartName(name, number)
			partCounts[lost[index].Name] = 1
		}
	}
	return lost
}

func formatPartName(name string, number int) string {
	suffix := fmt.Sprintf("#%d", number)
	return strings.ToValidUTF8(name[:min(len(name), cutlinev1.MaxPinNameBytes-len(suffix))], "") + suffix
}

// selectMissingPins returns all parts of each name for which s has no pin, or one of another snapshot. The lost root has
// then deleted that pin, and used its name again.
func (s *State) selectMissingPins(parts []HeldPin) []HeldPin {
	isMissing := make(map[string]bool)
	for _, part := range parts {
		isMissing[part.Name] = isMissing[part.Name] || !s.keepsPart(part)
	}
	return slices.DeleteFunc(slices.Clone(parts), func(part HeldPin) bool { return !isMissing[part.Name] })
}

func (s *State) keepsPart(part HeldPin) bool {
	index, isFound := s.findPinIndex(part.Name)
	if !isFound {
		return false
	}
	pinned := cut.Retention{Floor: cut.NewUniformPositions(math.MaxInt64), Pins: s.Pins[index].listViews()}
	return pinned.IsRetained(part.Keys, part.Position)
}

// restorePins adds lost as pins of times, without an expiry or a creator, which no node knows. The parts of a divided
// pin get the suffixes #1, #2 and so on.
func (s *State) restorePins(lost []HeldPin) {
	// The uncommitted entries of the source may have created some.
	if lost = s.selectMissingPins(lost); len(lost) == 0 {
		return
	}
	partCounts, numbers := countParts(lost), make(map[string]int)
	s.removePins(func(pin Pin) bool { return partCounts[pin.Name] > 0 })
	for _, pin := range lost {
		name := pin.Name
		if partCounts[pin.Name] > 1 {
			numbers[pin.Name]++
			name = formatPartName(name, numbers[pin.Name])
		}
		if _, isFound := s.findPinIndex(name); !isFound {
			s.storePin(Pin{Name: name, AsOf: pin.Position, Keys: pin.Keys, CreatedAt: s.Time})
		}
	}
}
