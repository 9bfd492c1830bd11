package directory

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// updateFormat starts an update, where a whole directory starts with formatVersion.
	updateFormat = 0x81
	// maxIndexedVersionCount bounds the versions from which an UpdateIndex builds updates.
	maxIndexedVersionCount = 1024
)

// update holds what has changed between two versions. Nodes and principals are never
// removed. A cell keeps its first key, and is removed by its element of MergedCells.
type update struct {
	BaseVersion uint64 `json:"base_version"`
	Version     uint64 `json:"version"`
	// Settings holds the fields that update has no field for, if any has changed.
	Settings   *Directory         `json:"settings,omitempty"`
	Nodes      []Node             `json:"nodes,omitempty"`
	Cells      []Cell             `json:"cells,omitempty"`
	Principals []indexedPrincipal `json:"principals,omitempty"`
	// MergedCells holds the added ones.
	MergedCells []MergedCell `json:"merged_cells,omitempty"`
	// Namespaces holds the added and changed ones, or all if HasAllNamespaces is set, as it is after a removal.
	Namespaces       []Namespace `json:"namespaces,omitempty"`
	HasAllNamespaces bool        `json:"has_all_namespaces,omitempty"`
}

type indexedPrincipal struct {
	Index int `json:"index"`
	Principal
}

func (d *Directory) getSettings() Directory {
	settings := *d
	settings.Version, settings.Nodes, settings.Cells, settings.Access.Principals = 0, nil, nil, nil
	settings.Namespaces = nil
	settings.MergedCells = nil
	return settings
}

// DiffersOnlyInCells reports whether d and other are equal, apart from their versions and cells.
func (d *Directory) DiffersOnlyInCells(other *Directory) bool {
	return reflect.DeepEqual(d.getSettings(), other.getSettings()) && reflect.DeepEqual(d.Nodes, other.Nodes) &&
		slices.Equal(d.Namespaces, other.Namespaces)
}

// UpdateIndex encodes a directory for receivers that have an earlier version. It records in
// which version each part last changed. Its zero value is empty, and it is safe for concurrent
// use. A new version takes time proportional to its size, so it must not run on an event loop.
type UpdateIndex struct {
	mutex  sync.Mutex
	latest *Directory
	// versions are those that were latest. A part may change and change back between two of
	// them, so only these can be the base of an update.
	versions          []uint64
	settingsVersion   uint64
	nodeVersions      []uint64
	cellVersions      []uint64
	principalVersions []uint64
	namespaceVersions []uint64
	mergeVersions     []uint64
	// namespaceRemovalVersion is the last version that lacked a name of its predecessor.
	namespaceRemovalVersion uint64
	// encodings caches the results for latest by base version; 0 is the whole directory.
	encodings map[uint64][]byte
}

// Encode returns current, or a later version, as an input of DecodeUpdate for baseVersion.
// baseVersion 0 selects the whole directory. The result must not be modified.
func (x *UpdateIndex) Encode(current *Directory, baseVersion uint64) []byte {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.latest == nil || current.Version > x.latest.Version {
		x.addVersion(current)
	}
	if !slices.Contains(x.versions, baseVersion) {
		baseVersion = 0
	}
	if x.encodings[baseVersion] == nil {
		x.encodings[baseVersion] = x.encodeSince(baseVersion)
	}
	return x.encodings[baseVersion]
}

func (x *UpdateIndex) addVersion(current *Directory) {
	previous := x.latest
	if previous == nil || previous.Root.GetEpoch() != current.Root.GetEpoch() {
		// A recovery of the root may remove parts, so no update crosses one.
		previous = new(Directory)
		x.versions, x.nodeVersions, x.principalVersions = nil, nil, nil
		x.mergeVersions = nil
	}
	for len(x.mergeVersions) < len(current.MergedCells) {
		x.mergeVersions = append(x.mergeVersions, current.Version)
	}
	if !reflect.DeepEqual(current.getSettings(), previous.getSettings()) {
		x.settingsVersion = current.Version
	}
	for index := range current.Nodes {
		if index >= len(previous.Nodes) {
			x.nodeVersions = append(x.nodeVersions, current.Version)
		} else if !reflect.DeepEqual(&current.Nodes[index], &previous.Nodes[index]) {
			x.nodeVersions[index] = current.Version
		}
	}
	for index := range current.Access.Principals {
		if index >= len(previous.Access.Principals) {
			x.principalVersions = append(x.principalVersions, current.Version)
		} else if current.Access.Version != previous.Access.Version && !current.Access.Principals[index].isEqual(&previous.Access.Principals[index]) {
			x.principalVersions[index] = current.Version
		}
	}
	x.addNamespaceVersions(previous, current)
	cellVersions, previousIndex := make([]uint64, len(current.Cells)), 0
	for index := range current.Cells {
		cellVersions[index] = current.Version
		start := current.Cells[index].Range.Start
		for previousIndex < len(previous.Cells) && bytes.Compare(previous.Cells[previousIndex].Range.Start, start) < 0 {
			previousIndex++
		}
		if previousIndex < len(previous.Cells) && previous.Cells[previousIndex].ID == current.Cells[index].ID {
			if reflect.DeepEqual(&current.Cells[index], &previous.Cells[previousIndex]) {
				cellVersions[index] = x.cellVersions[previousIndex]
			}
			previousIndex++
		}
	}
	x.latest, x.cellVersions, x.encodings = current, cellVersions, make(map[uint64][]byte)
	x.versions = append(x.versions[max(0, len(x.versions)+1-maxIndexedVersionCount):], current.Version)
}

func (x *UpdateIndex) addNamespaceVersions(previous, current *Directory) {
	versions := make([]uint64, len(current.Namespaces))
	keptCount := 0
	for index, namespace := range current.Namespaces {
		versions[index] = current.Version
		if previousIndex, isKept := searchNamespace(previous.Namespaces, namespace.Name); isKept {
			keptCount++
			if previous.Namespaces[previousIndex] == namespace {
				versions[index] = x.namespaceVersions[previousIndex]
			}
		}
	}
	if keptCount < len(previous.Namespaces) {
		x.namespaceRemovalVersion = current.Version
	}
	x.namespaceVersions = versions
}

func selectChanged[Part any](parts []Part, versions []uint64, baseVersion uint64) (changed []Part) {
	for index, version := range versions {
		if version > baseVersion {
			changed = append(changed, parts[index])
		}
	}
	return changed
}

func (x *UpdateIndex) encodeSince(baseVersion uint64) []byte {
	if baseVersion == 0 {
		return x.latest.Encode()
	}
	changes := update{
		BaseVersion: baseVersion, Version: x.latest.Version,
		Nodes: selectChanged(x.latest.Nodes, x.nodeVersions, baseVersion), Cells: selectChanged(x.latest.Cells, x.cellVersions, baseVersion),
	}
	for index, version := range x.principalVersions {
		if version > baseVersion {
			changes.Principals = append(changes.Principals, indexedPrincipal{index, x.latest.Access.Principals[index]})
		}
	}
	changes.MergedCells = selectChanged(x.latest.MergedCells, x.mergeVersions, baseVersion)
	changes.Namespaces = selectChanged(x.latest.Namespaces, x.namespaceVersions, baseVersion)
	if x.namespaceRemovalVersion > baseVersion {
		changes.Namespaces = x.latest.Namespaces
		changes.HasAllNamespaces = true
	}
	if x.settingsVersion > baseVersion {
		changes.Settings = new(x.latest.getSettings())
	}
	encoded, err := json.Marshal(changes)
	if err != nil {
		panic(fmt.Sprintf("encode the update from directory version %d to %d: %v", baseVersion, changes.Version, err))
	}
	return append([]byte{updateFormat}, encoded...)
}

// DecodeUpdate returns the directory that UpdateIndex.Encode has encoded for the version of base.
func DecodeUpdate(encoded []byte, base *Directory) (*Directory, error) {
	if len(encoded) == 0 || encoded[0] != updateFormat {
		return Decode(encoded)
	}
	var changes update
	if err := codec.DecodeJSON(encoded[1:], &changes); err != nil {
		return nil, fmt.Errorf("decode a directory update: %w", err)
	}
	if changes.BaseVersion != base.Version {
		return nil, fmt.Errorf("the directory update follows version %d, not %d", changes.BaseVersion, base.Version)
	}
	next := base.getSettings()
	if changes.Settings != nil {
		next = *changes.Settings
	}
	next.Version, next.Nodes, next.Cells = changes.Version, base.Nodes, mergeCells(base.Cells, changes.Cells)
	next.MergedCells = append(slices.Clip(base.MergedCells), changes.MergedCells...)
	for _, merged := range changes.MergedCells {
		next.Cells = slices.DeleteFunc(next.Cells, func(cell Cell) bool { return cell.ID == merged.ID })
	}
	next.Namespaces = changes.Namespaces
	if !changes.HasAllNamespaces {
		next.Namespaces = mergeNamespaces(base.Namespaces, changes.Namespaces)
	}
	if len(changes.Nodes) > 0 {
		next.Nodes = slices.Clone(base.Nodes)
	}
	for _, node := range changes.Nodes {
		if known := next.GetNode(node.ID); known != nil {
			*known = node
		} else {
			next.Nodes = append(next.Nodes, node)
		}
	}
	if next.Access.Principals = base.Access.Principals; len(changes.Principals) > 0 {
		next.Access.Principals = slices.Clone(base.Access.Principals)
	}
	for _, changed := range changes.Principals {
		switch count := len(next.Access.Principals); {
		case changed.Index == count:
			next.Access.Principals = append(next.Access.Principals, changed.Principal)
		case changed.Index >= 0 && changed.Index < count:
			next.Access.Principals[changed.Index] = changed.Principal
		default:
			return nil, fmt.Errorf("the directory update has principal index %d after %d principals", changed.Index, count)
		}
	}
	if err := next.validateContent(); err != nil {
		return nil, fmt.Errorf("invalid directory update: %w", err)
	}
	return &next, nil
}

// mergeCells returns the cells of changed, and the others of base. Both are in key order.
func mergeCells(base, changed []Cell) []Cell {
	merged := make([]Cell, 0, len(base)+len(changed))
	for _, cell := range changed {
		index, isFound := slices.BinarySearchFunc(base, cell.Range.Start, func(known Cell, start []byte) int {
			return bytes.Compare(known.Range.Start, start)
		})
		merged, base = append(append(merged, base[:index]...), cell), base[index:]
		if isFound {
			base = base[1:]
		}
	}
	return append(merged, base...)
}

func (p *Principal) isEqual(other *Principal) bool {
	if p.DefaultNamespace != other.DefaultNamespace {
		return false
	}
	return p.Rate == other.Rate && slices.EqualFunc(p.Grants, other.Grants, func(left, right Grant) bool {
		return left.Level == right.Level && left.Version == right.Version && left.AuthorID == right.AuthorID &&
			left.IsLowered == right.IsLowered && bytes.Equal(left.Prefix, right.Prefix)
	})
}
