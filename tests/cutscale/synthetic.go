package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/root/aggregator"
)

const (
	// A write is applied and acknowledged from minCommitDelay to twice that after its revision.
	minCommitDelay = 2 * time.Millisecond
	// The arrivals repeat after arrivalPeriod microseconds, and are looked up in slots of arrivalSlot.
	arrivalPeriod = 1 << 22
	arrivalSlot   = 1 << 6
	// stampBytes follow the kind of a peer message.
	stampBytes = 16
)

// writeModel is a Poisson process of writes, which each cell follows at its own offset. It is
// the same in every process.
type writeModel struct {
	// ages[i] is the time from the last write to the start of slot i, in microseconds.
	ages [arrivalPeriod / arrivalSlot]int32
}

func newWriteModel(writeRate int) *writeModel {
	model, random := new(writeModel), rand.New(rand.NewPCG(2, 0))
	var last, next float64
	for slot := range model.ages {
		for next <= float64(slot*arrivalSlot) {
			last, next = next, next+random.ExpFloat64()*1e6/float64(writeRate)
		}
		model.ages[slot] = int32(slot*arrivalSlot) - int32(last)
	}
	return model
}

func getCommitDelay(cell directory.GroupID) int64 {
	return minCommitDelay.Microseconds() + int64(cell>>22)%minCommitDelay.Microseconds()
}

// getPosition returns the revision of the last write that cell has applied at now.
func (m *writeModel) getPosition(cell directory.GroupID, now int64) int64 {
	arrivedBy := now - getCommitDelay(cell)
	offset := uint64(arrivedBy+int64(cell)) % arrivalPeriod
	return arrivedBy - int64(offset%arrivalSlot) - int64(m.ages[offset/arrivalSlot])
}

// syntheticNode runs an aggregator for synthetic cells. Its endpoint has no failure detection,
// so that the process spends its time on reports.
type syntheticNode struct {
	clock.System
	id            directory.NodeID
	network       transport.Network
	receiveReport func(directory.NodeID, []byte)
}

func startSyntheticNode(s settings, cluster *directory.Directory, id directory.NodeID, network transport.Network, model *writeModel) *aggregator.Aggregator {
	var led []cut.Report
	for index := range cluster.Cells {
		if cell := &cluster.Cells[index]; cell.Membership.Voters[0].GetNode() == id {
			led = append(led, cut.Report{Cell: cell.ID})
		}
	}
	slices.SortFunc(led, func(left, right cut.Report) int { return cmp.Compare(left.Cell, right.Cell) })
	n, loop := &syntheticNode{id: id, network: network}, new(executor.Goroutines).NewExecutor("reports", 1)
	network.SetNodes(cluster.Nodes)
	started := aggregator.Start(aggregator.Config{
		Endpoint: n, Clock: n, Loop: loop, Tuning: s.tuning, CoreCount: coreCount,
		GetDirectory:     func() *directory.Directory { return cluster },
		GetRootLeader:    cluster.Root.Voters[0].GetNode,
		NotifyOfPosition: loop.Post,
		AppendReports: func(reports []cut.Report) []cut.Report {
			now := n.GetWallTime()
			for _, report := range led {
				report.Position = model.getPosition(report.Cell, now)
				reports = append(reports, report)
			}
			return reports
		},
	})
	network.Start(transport.Local{ClusterID: cluster.ClusterID, ID: id}, n)
	return started
}

func (n *syntheticNode) GetClusterTime() (int64, bool)                                { return n.GetWallTime(), true }
func (n *syntheticNode) GetNodeID() directory.NodeID                                  { return n.id }
func (*syntheticNode) IsLive(directory.NodeID) bool                                   { return true }
func (*syntheticNode) GetRoundTrip(directory.NodeID) time.Duration                    { return 0 }
func (*syntheticNode) HandleChannelFailure(directory.NodeID, transport.Channel, bool) {}
func (*syntheticNode) HandleDisconnect(directory.NodeID)                              {}

func (n *syntheticNode) Subscribe(_ peer.Kind, handler func(directory.NodeID, []byte)) {
	n.receiveReport = handler
}

func (n *syntheticNode) Send(to directory.NodeID, kind peer.Kind, payload []byte) bool {
	header := [1 + stampBytes]byte{byte(kind)}
	return n.network.Send(to, transport.Route{Lane: transport.LaneLiveness}, header[:], payload)
}

func (n *syntheticNode) HandleMessage(from directory.NodeID, message []byte, _ executor.Loop) {
	if peer.GetKind(message) == peer.KindNodeReport {
		n.receiveReport(from, slices.Clone(message[1+stampBytes:]))
	}
}
