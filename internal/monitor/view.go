package monitor

import (
	"bytes"
	"cmp"
	"fmt"
	"html/template"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/health"
)

const (
	// A table has at most maxRowCount rows, problems first, unless the viewer asks for all.
	maxRowCount     = 100
	maxHotCellCount = 5
	maxKeyRunes     = 48
	// readsPerWrite is how many reads cost as much as one write.
	readsPerWrite = 4
)

// pageView is the input of the template.
type pageView struct {
	Self   string
	Time   time.Time
	Status *cutlinev1.Status
	// Problems is empty if the cluster is healthy.
	Problems   []string
	Cuts       []cutView
	Regions    []*regionView
	Nodes      table[*nodeView]
	Cells      table[*cellView]
	Stragglers table[*cellView]
	HotCells   []*cellView
	Load       loadView
	// HasCurrentCut is false if the lag of the cells is unknown, because no recent cut is reachable.
	HasCurrentCut bool
}

// loadView holds the hot keys and principals. Top is nil after a Failure.
type loadView struct {
	Top     *cutlinev1.GetTopLoadResponse
	Failure error
	// OnlyNode is empty if all nodes were asked.
	OnlyNode string
}

type table[Row any] struct {
	Rows         []Row
	OmittedCount int
}

func newTable[Row any](rows []Row, showsAll bool) table[Row] {
	if showsAll || len(rows) <= maxRowCount {
		return table[Row]{Rows: rows}
	}
	return table[Row]{Rows: rows[:maxRowCount], OmittedCount: len(rows) - maxRowCount}
}

type cutView struct {
	*cutlinev1.Cut
	// Lag is the time from the watermark to the seal time.
	Lag time.Duration
	// Rate is in cuts per second since the previous row, or 0.
	Rate uint64
}

type regionView struct {
	Name                                          string
	NodeCount, LiveCount, CellCount, ProblemCount int
	ReadRate, WriteRate                           uint64
	// UnknownCount counts the nodes whose liveness is unknown.
	UnknownCount int
}

type nodeView struct {
	*cutlinev1.NodeStatus
	CellReplicaCount, LeaderCount int
	RootRole                      string
}

type cellView struct {
	*cutlinev1.CellStatus
	// Problem is empty if the cell is healthy.
	Problem  string
	IsMoving bool
	// Lag is 0 unless the cell is lagging in the latest cut.
	Lag time.Duration
}

// IsUnknown reports whether all voters of the cell may be on the other side of a partition.
func (c *cellView) IsUnknown() bool { return c.State == cutlinev1.CellState_CELL_STATE_UNKNOWN }

func (c *cellView) getWork() uint64 { return c.WritesPerS*readsPerWrite + c.ReadsPerS }

func newPageView(self string, observed observation, showsAll bool) *pageView {
	view := &pageView{Self: self, Time: observed.time, Status: observed.status, Load: observed.load}
	nodes, cells := view.buildRows(observed.status)
	view.addCuts(observed, cells)
	view.addRegions(nodes, cells)

	stragglers := selectRows(cells, func(cell *cellView) bool { return cell.Lag > 0 })
	slices.SortStableFunc(stragglers, func(left, right *cellView) int { return cmp.Compare(right.Lag, left.Lag) })
	view.HotCells = selectRows(cells, func(cell *cellView) bool { return cell.getWork() > 0 })
	slices.SortStableFunc(view.HotCells, func(left, right *cellView) int { return cmp.Compare(right.getWork(), left.getWork()) })
	view.HotCells = view.HotCells[:min(len(view.HotCells), maxHotCellCount)]
	isDown := func(node *nodeView) bool { return !node.Live && !node.LivenessUnknown }
	// An observer that is cut off lists its own side first, because it knows nothing about the other.
	isSilent := func(node *nodeView) bool { return isDown(node) || !node.Live && !observed.status.CutOff }
	isSlow := func(node *nodeView) bool { return node.SlowCause != "" }
	hasProblem := func(cell *cellView) bool { return cell.Problem != "" || cell.IsUnknown() && !observed.status.CutOff }
	countCells := func(problem string) int {
		return len(selectRows(cells, func(cell *cellView) bool { return cell.Problem == problem }))
	}
	view.addProblem(len(selectRows(nodes, isDown)), len(nodes), "nodes down")
	view.addProblem(len(selectRows(cells, (*cellView).IsUnknown)), len(cells), "cells "+cutlinev1.UnreachableState)
	view.addProblem(countCells(noLeader), len(cells), "cells without a leader")
	view.addProblem(countCells(refusingPuts), len(cells), "cells refusing puts")
	view.addProblem(countCells(underReplicated), len(cells), "cells under-replicated")
	view.addProblem(len(stragglers), len(cells), "cells lagging")
	if retention := observed.status.Retention; retention.GetShrunkBy() != "" {
		view.Problems = append(view.Problems, "Default retention is "+retention.DescribeWindow())
	}
	if observed.status.CutOff {
		// The first warning names the partition, which explains the other problems.
		view.Problems = slices.Concat(observed.status.Warnings, view.Problems)
	} else {
		view.Problems = append(view.Problems, observed.status.Warnings...)
	}
	view.Nodes, view.Cells = newTable(moveToFront(moveToFront(nodes, isSlow), isSilent), showsAll), newTable(moveToFront(cells, hasProblem), showsAll)
	view.Stragglers = newTable(stragglers, showsAll)
	return view
}

// The values of cellView.Problem that follow from the state of a cell.
const (
	noLeader        = "no leader"
	refusingPuts    = "refusing puts"
	underReplicated = "under-replicated"
)

var problemsByState = map[cutlinev1.CellState]string{
	cutlinev1.CellState_CELL_STATE_UNAVAILABLE:   noLeader,
	cutlinev1.CellState_CELL_STATE_REFUSING_PUTS: refusingPuts,
	cutlinev1.CellState_CELL_STATE_DEGRADED:      underReplicated,
}

func (v *pageView) buildRows(status *cutlinev1.Status) (nodes []*nodeView, cells []*cellView) {
	nodesByName := map[string]*nodeView{}
	for _, node := range status.Nodes {
		row := &nodeView{NodeStatus: node}
		switch {
		case node.Name == status.Root.GetLeader():
			row.RootRole = "leader"
		case slices.Contains(status.Root.GetVoters(), node.Name):
			row.RootRole = "voter"
		case slices.Contains(status.Root.GetReplicas(), node.Name):
			row.RootRole = "non-voting"
		}
		nodes, nodesByName[node.Name] = append(nodes, row), row
	}
	for _, cell := range status.Cells {
		for _, name := range cell.Replicas {
			if node := nodesByName[name]; node != nil {
				node.CellReplicaCount++
			}
		}
		row := &cellView{CellStatus: cell, IsMoving: cell.State == cutlinev1.CellState_CELL_STATE_MOVING}
		row.Problem = problemsByState[cell.State]
		if leader := nodesByName[cell.Leader]; leader != nil {
			leader.LeaderCount++
		}
		cells = append(cells, row)
	}
	return nodes, cells
}

// addCuts also sets the lag of cells, which are in key order.
func (v *pageView) addCuts(observed observation, cells []*cellView) {
	cuts := observed.recentCuts
	for index, current := range cuts {
		row := cutView{Cut: current, Lag: getAge(current.Watermark, current.SealedAt)}
		if index+1 < len(cuts) && current.SealedAt > cuts[index+1].SealedAt {
			row.Rate = uint64(0.5 + float64(current.Number-cuts[index+1].Number)/getAge(cuts[index+1].SealedAt, current.SealedAt).Seconds())
		}
		v.Cuts = append(v.Cuts, row)
	}
	if observed.cutError != nil || len(cuts) == 0 {
		v.Problems = append(v.Problems, "No root replica has answered")
		return
	}
	// An old cut shows which cells were lagging at its seal, and not which are lagging now.
	v.HasCurrentCut = observed.status.Root.GetCutsAdvancing()
	if !v.HasCurrentCut {
		return
	}
	for _, lagging := range cuts[0].Lagging {
		first := sort.Search(len(cells), func(index int) bool { return bytes.Compare(cells[index].Start, lagging.Start) > 0 }) - 1
		for _, cell := range cells[max(first, 0):] {
			if len(lagging.End) > 0 && bytes.Compare(cell.Start, lagging.End) >= 0 {
				break
			}
			cell.Lag, cell.Problem = getAge(lagging.Position, cuts[0].SealedAt), cmp.Or(cell.Problem, "lagging")
		}
	}
}

func (v *pageView) addRegions(nodes []*nodeView, cells []*cellView) {
	regions := map[string]*regionView{}
	getRegion := func(name string) *regionView {
		regions[name] = cmp.Or(regions[name], &regionView{Name: name})
		return regions[name]
	}
	for _, node := range nodes {
		region := getRegion(node.Region)
		if region.NodeCount++; node.Live {
			region.LiveCount++
		}
		if node.LivenessUnknown {
			region.UnknownCount++
		}
	}
	for _, cell := range cells {
		region := getRegion(cell.Region)
		region.ReadRate, region.WriteRate = region.ReadRate+cell.ReadsPerS, region.WriteRate+cell.WritesPerS
		if region.CellCount++; cell.Problem != "" {
			region.ProblemCount++
		}
	}
	v.Regions = slices.SortedFunc(maps.Values(regions), func(left, right *regionView) int { return cmp.Compare(left.Name, right.Name) })
}

func (v *pageView) addProblem(count, totalCount int, description string) {
	if count > 0 {
		v.Problems = append(v.Problems, fmt.Sprintf("%s of %s %s", formatCount(uint64(count)), formatCount(uint64(totalCount)), description))
	}
}

func selectRows[Row any](rows []Row, isSelected func(Row) bool) []Row {
	return slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return !isSelected(row) })
}

func moveToFront[Row any](rows []Row, isMoved func(Row) bool) []Row {
	return append(selectRows(rows, isMoved), slices.DeleteFunc(slices.Clone(rows), isMoved)...)
}

var pageFunctions = template.FuncMap{
	"formatCount": formatCount, "formatBytes": formatBytes, "formatDuration": formatDuration, "formatRange": formatRange, "join": strings.Join,
	"formatRate":          func(rate float64) string { return formatCount(uint64(math.Ceil(rate))) },
	"formatP99":           health.FormatP99,
	"quoteKey":            func(key []byte) string { return strconv.QuoteToGraphic(string(key)) },
	"getUnreachableState": func() string { return cutlinev1.UnreachableState },
	"formatTime":          func(microseconds int64) string { return time.UnixMicro(microseconds).UTC().Format("15:04:05.000") },
}

func formatCount(count uint64) string {
	if count < 1000 {
		return strconv.FormatUint(count, 10)
	}
	return fmt.Sprintf("%s,%03d", formatCount(count/1000), count%1000)
}

func formatBytes(size uint64) string {
	value, units := float64(size)/1024, []string{"KiB", "MiB", "GiB", "TiB"}
	for ; value >= 1000 && len(units) > 1; units = units[1:] {
		value /= 1024
	}
	return fmt.Sprintf("%.1f %s", value, units[0])
}

func formatDuration(duration time.Duration) string {
	if duration < 10*time.Second {
		return duration.Round(time.Millisecond).String()
	}
	return duration.Round(time.Second).String()
}

// formatRange quotes the bounds, so that control characters and invalid UTF-8 are visible.
func formatRange(start, end []byte) string {
	formatBound := func(key []byte, unbounded string) string {
		switch {
		case len(key) == 0:
			return unbounded
		case len(bytes.Runes(key)) > maxKeyRunes:
			return fmt.Sprintf("%.*q…", maxKeyRunes, key)
		default:
			return strconv.Quote(string(key))
		}
	}
	return formatBound(start, "first key") + " to " + formatBound(end, "last key")
}
