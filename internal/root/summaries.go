package root

import (
	"errors"
	"sync/atomic"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/root/route"
)

// summaryState is the part of a Service that handles region summaries.
type summaryState struct {
	// leaderHint is the leader that a replica last named in reply to a summary, or 0.
	leaderHint atomic.Uint32

	// inbox gets every summary that reaches this node, whether or not it leads.
	inbox cut.Inbox

	// The loop of the root group owns the fields below.
	messages [][]byte
	received cut.ReportTable
	decoder  cut.MessageDecoder
}

// GetLeader returns the root leader as the local root replica knows it, or else as another
// replica last named it, or else 0.
func (s *Service) GetLeader() directory.NodeID {
	if leader := s.getReplicaLeader(); leader != 0 {
		return leader
	}
	return directory.NodeID(s.leaderHint.Load())
}

// getReplicaLeader returns 0 unless a local replica knows a leader.
func (s *Service) getReplicaLeader() directory.NodeID {
	if running := s.machine.Load(); running != nil {
		return running.group.GetLeader()
	}
	return 0
}

func (s *Service) receiveLeaderHint(_ directory.NodeID, payload []byte) {
	if leader := uint32(codec.NewReader(payload).ReadUint()); s.leaderHint.Swap(leader) != leader {
		s.config.OnLeaderChange()
	}
}

// receiveSummary keeps a summary for the next cut that this node may propose.
func (s *Service) receiveSummary(from directory.NodeID, payload []byte) {
	s.summaryCount.Add(1)
	s.summaryBytes.Add(uint64(len(payload)))
	header, err := cut.DecodeHeader(payload)
	if err != nil {
		s.config.Logger.Warn("dropped a malformed region summary", "from", from, "error", err)
		return
	}
	s.relaySummary(from, header, payload)
	isAdded := s.inbox.Add(header, payload)
	if running := s.machine.Load(); isAdded && running != nil {
		running.proposer.hasNewPositions.Store(true)
		running.scheduleCut()
	}
}

// relaySummary sends a summary toward the leader, unless this node is the leader.
func (s *Service) relaySummary(from directory.NodeID, header cut.MessageHeader, payload []byte) {
	endpoint, cluster := s.config.Endpoint, s.cluster.Load()
	self, leader := endpoint.GetNodeID(), s.getReplicaLeader()
	if leader == self || cluster == nil || header.RelayCount >= cut.MaxRelayCount {
		return
	}
	destination := leader
	if leader == from || !route.IsReachable(endpoint, leader) {
		destination = route.FindNearest(endpoint, cluster, self, from, leader)
	} else if header.RelayCount == 0 && !header.IsStandby {
		endpoint.Send(from, peer.KindRootLeader, codec.AppendUint(nil, uint64(leader)))
	}
	if destination != 0 {
		cut.IncrementRelayCount(payload)
		endpoint.Send(destination, peer.KindRegionSummary, payload)
	}
}

// takeReports appends to reports the positions received in firstRound or later. It
// also returns the round of the positions that are received from now on.
func (s *Service) takeReports(reports []cut.Report, firstRound uint64) (_ []cut.Report, nextRound uint64) {
	s.messages = s.inbox.TakeMessages(s.messages[:0])
	for _, message := range s.messages {
		if _, err := s.decoder.MergeInto(&s.received, message); err != nil && !errors.Is(err, cut.ErrUnknownCellList) {
			s.config.Logger.Warn("dropped a malformed region summary", "error", err)
		}
	}
	clear(s.messages)
	if cluster := s.cluster.Load(); cluster != nil {
		s.received.RemoveCells(cluster.ListRecentMergedCells())
	}
	reports = s.received.FinishRound(reports, firstRound)
	return reports, s.received.GetRound()
}
