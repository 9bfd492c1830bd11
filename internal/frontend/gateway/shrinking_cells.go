package gateway

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// Equal tables may differ by 1/tableSizeToleranceDivisor of their size, because of their order of allocations.
const tableSizeToleranceDivisor = 64

// FindShrinkingCells passes to done the cells whose leader has a smaller table than the replica on this node.
// The entries that such a replica lacks delete more than they add. It omits a cell whose leader does not answer.
func (g *Gateway) FindShrinkingCells(done func(map[directory.GroupID]bool)) {
	var leaders []directory.NodeID
	for _, group := range g.config.Host.ListGroups() {
		if leader := group.GetLeader(); leader != 0 && leader != g.self && !slices.Contains(leaders, leader) {
			leaders = append(leaders, leader)
		}
	}
	if len(leaders) == 0 {
		done(nil)
		return
	}
	g.askEachNode(leaders, false, statusCallTimeout, func(answers leaderAnswers) {
		isShrinking := map[directory.GroupID]bool{}
		for _, own := range g.config.Replicas.ListLoads() {
			for _, answer := range answers {
				_, isLed := answer.Led[own.Cell]
				load, isMeasured := answer.Usage.Loads[own.Cell]
				if isLed && isMeasured && int64(load.TableBytes) < own.TableBytes-own.TableBytes/tableSizeToleranceDivisor {
					isShrinking[own.Cell] = true
				}
			}
		}
		done(isShrinking)
	})
}
