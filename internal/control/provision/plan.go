package provision

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/policy"
)

// The defaults of a Plan.
const (
	DefaultRetention    = time.Hour
	DefaultReplicaCount = 3
	DefaultCellsPerNode = 2
)

const maxCellCount = 100_000

// LayoutSource derives placement rules and cell boundaries from the keys that a cluster will hold.
type LayoutSource interface {
	BuildClusterLayout(regions []string, cellCount int) (rules []directory.Rule, splitKeys [][]byte, err error)
}

// Plan describes a new cluster. A zero field selects its default.
type Plan struct {
	// CellCount is raised to the number of cells that the placement rules need.
	CellCount    int
	Retention    time.Duration
	ReplicaCount int
	// Workload, if set, determines the placement rules and the cell boundaries. Otherwise the prefix
	// "REGION/" lives in each region, and all other keys in the first by name.
	Workload LayoutSource
	// SplitKeys are further cell boundaries. They require Workload.
	SplitKeys [][]byte
	// IsForRestore creates a cluster that serves no client until a restore is complete.
	IsForRestore bool
	// NodeTimeout limits how long Initialize waits for any one node. By default, only
	// its context does.
	NodeTimeout time.Duration
	// TLS, if set, holds the files of the built-in administrator.
	TLS certificates.Files
	// Progress, if set, receives messages for the operator.
	Progress io.Writer
}

func (p Plan) reportProgress(format string, arguments ...any) {
	if p.Progress != nil {
		fmt.Fprintf(p.Progress, format+"\n", arguments...)
	}
}

// BuildDirectory returns the initial directory that the plan gives for nodes. Its
// errors have the code INVALID.
func (p Plan) BuildDirectory(clusterID string, nodes []*cutlinev1.NodeIdentity) (*directory.Directory, error) {
	if len(nodes) == 0 {
		return nil, newInvalid("a cluster needs nodes, but none was given")
	}
	if p.CellCount < 0 || p.CellCount > maxCellCount {
		return nil, newInvalid("cell count is %d; it must be from 0 (the default) to %d", p.CellCount, maxCellCount)
	}
	var regions []string
	for _, node := range nodes {
		regions = append(regions, node.GetRegion())
	}
	slices.Sort(regions)
	layout, err := p.buildLayout(slices.Compact(regions), cmp.Or(p.CellCount, DefaultCellsPerNode*len(nodes)))
	if err != nil {
		return nil, err
	}
	for index := range layout.Rules {
		layout.Rules[index].ReplicaCount = cmp.Or(p.ReplicaCount, DefaultReplicaCount)
	}
	layout.Retention = cmp.Or(p.Retention, DefaultRetention)
	initial, err := placement.BuildDirectory(clusterID, nodes, layout)
	if err != nil {
		return nil, err
	}
	switch cellCount := len(initial.Cells); {
	case p.CellCount != 0 && cellCount > p.CellCount:
		p.reportProgress("The placement rules need at least %d cells; using that instead of %d.", cellCount, p.CellCount)
	case cellCount < p.CellCount:
		p.reportProgress("The keys allow only %d cells; using that instead of %d.", cellCount, p.CellCount)
	}
	return initial, nil
}

func (p Plan) buildLayout(regions []string, cellCount int) (placement.Layout, error) {
	if p.Workload == nil {
		return buildRegionLayout(regions, cellCount), nil
	}
	rules, splitKeys, err := p.Workload.BuildClusterLayout(regions, cellCount)
	if err != nil {
		return placement.Layout{}, newInvalid("derive cells from the workload: %v", err)
	}
	return placement.Layout{Rules: rules, SplitKeys: append(splitKeys, p.SplitKeys...)}, nil
}

// buildRegionLayout gives each region its prefix. Each cell beyond those that the
// rules need goes to the prefix with the fewest cells, the empty prefix included.
func buildRegionLayout(regions []string, cellCount int) placement.Layout {
	var layout placement.Layout
	for _, region := range regions {
		layout.Rules = append(layout.Rules, directory.Rule{Prefix: []byte(region + "/"), Region: region})
	}
	layout.Rules = append(layout.Rules, directory.Rule{Region: regions[0]})
	// The other regions' prefixes already cut the empty prefix into one cell per region.
	initialCounts := append(slices.Repeat([]int{1}, len(regions)), len(regions))
	counts := slices.Clone(initialCounts)
	for range cellCount - len(policy.ListRuleBoundaries(layout.Rules)) {
		counts[slices.Index(counts, slices.Min(counts))]++
	}
	for index, rule := range layout.Rules {
		layout.SplitKeys = append(layout.SplitKeys, splitPrefix(rule.Prefix, counts[index]-initialCounts[index])...)
	}
	return layout
}

// splitPrefix returns splitCount keys that divide the printable ASCII keys under
// prefix into equal parts.
func splitPrefix(prefix []byte, splitCount int) [][]byte {
	const firstCharacter, base = '!', '~' - '!' + 1
	digitCount := 1
	for math.Pow(base, float64(digitCount)) <= float64(splitCount) {
		digitCount++
	}
	keys := make([][]byte, splitCount)
	for index := range keys {
		// The suffix is the fraction (index+1) / (splitCount+1), in this base.
		keys[index] = slices.Clone(prefix)
		remainder := index + 1
		for range digitCount {
			remainder *= base
			keys[index] = append(keys[index], byte(firstCharacter+remainder/(splitCount+1)))
			remainder %= splitCount + 1
		}
	}
	return keys
}

func newInvalid(format string, arguments ...any) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
