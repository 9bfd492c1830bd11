package root

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/directory"
)

// readClass separates the requests for cuts by cost, so that expensive ones cannot use up the
// budget of cheap ones. The caller selects it, and the replica charges the actual cost.
type readClass int

const (
	// classNone is that of a call that does not read a cut.
	classNone readClass = iota - 1
	classSmall
	// classLarge asks for the positions of more than maxSmallRangeCount ranges.
	classLarge
	// classPin prepares a pin of a numbered cut.
	classPin
	readClassCount
)

const maxSmallRangeCount = 64

func getReadClass(request []byte) readClass {
	if len(request) == 0 {
		return classNone
	}
	switch request[0] &^ flagNoWait {
	case callGetCut, callListCuts, callListPackedCuts, callFetchCuts:
		return classSmall
	case callGetCut | flagLarge, callListCuts | flagLarge, callListPackedCuts | flagLarge:
		return classLarge
	case callPrepare | flagLarge:
		return classPin
	default:
		return classNone
	}
}

// getSizeFlag returns flagLarge if ranges overlaps more than maxSmallRangeCount cells, else 0.
func getSizeFlag(cluster *directory.Directory, ranges *cutlinev1.KeyRange) byte {
	if ranges != nil && overlapsMoreCells(cluster, ranges, maxSmallRangeCount) {
		return flagLarge
	}
	return 0
}

// overlapsMoreCells reports whether ranges overlaps more than cellCount cells.
func overlapsMoreCells(cluster *directory.Directory, ranges *cutlinev1.KeyRange, cellCount int) bool {
	keys := apimodel.ConvertRange(ranges)
	index := cluster.FindCellIndex(keys.Start) + cellCount
	return index < len(cluster.Cells) && keys.EndsAfter(cluster.Cells[index].Range.Start)
}
