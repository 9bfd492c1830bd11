package node

import (
	"fmt"
	"strconv"
	"time"

	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/model/directory"
)

// checkHistorySpace implements multiraft.Config.CheckHistorySpace. No write waits for older history, so its copy takes
// neither the reserve nor the space of the neighbours of a prefix.
func (n *Node) checkHistorySpace(cell directory.GroupID, writtenBytes, remainingBytes int64) error {
	if availableBytes := n.getAvailableBytes(); remainingBytes > availableBytes {
		return fmt.Errorf("the history needs %d more bytes, and %d are free above the reserve", remainingBytes, availableBytes)
	}
	return n.quotas.CheckHistoryCopy(cell, writtenBytes, remainingBytes)
}

// listIncompleteCells returns the IDs of the cells whose local replicas await older history.
func (n *Node) listIncompleteCells() (ids []string) {
	for _, gap := range n.Replicas.ListHistoryGaps() {
		if gap.IsOpen() {
			ids = append(ids, strconv.FormatUint(uint64(gap.Cell), 10))
		}
	}
	return ids
}

func (n *Node) describeIncompleteHistory() string {
	ids := n.listIncompleteCells()
	if len(ids) == 0 {
		return ""
	}
	return "has not yet copied the older history of " + health.FormatNames("cell", ids) + "; other replicas answer the reads of it"
}

func (n *Node) describeLostHistory() string {
	var ids []string
	var lostBefore int64
	for _, gap := range n.Replicas.ListHistoryGaps() {
		if gap.LostBefore != 0 {
			ids = append(ids, strconv.FormatUint(uint64(gap.Cell), 10))
			lostBefore = max(lostBefore, gap.LostBefore)
		}
	}
	if len(ids) == 0 {
		return ""
	}
	return fmt.Sprintf("lacks history of %s from before %s, because all its copies were lost; reads and pins that need it fail as expired",
		health.FormatNames("cell", ids), time.UnixMicro(lostBefore).UTC().Format(time.RFC3339))
}
