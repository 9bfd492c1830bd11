package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// cutReaders are clients that send a request for a cut as soon as their last one has ended.
type cutReaders struct {
	isStopped                 bool
	runningCount, answerCount int
}

// startCutReaders starts readerCount readers on each node. getRanges selects the ranges of a reader.
func (s *scenario) startCutReaders(readerCount int, getRanges func(readerIndex int) *cutlinev1.KeyRange) *cutReaders {
	readers := new(cutReaders)
	var readCut func(gateway *Node, request *cutlinev1.GetCutRequest)
	readCut = func(gateway *Node, request *cutlinev1.GetCutRequest) {
		Request(gateway, 2*failoverTimeout, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
			running.Root.GetCut(request, 2*time.Second, respond)
		}, func(answer *cutlinev1.Cut, err error) {
			if err == nil {
				s.require(len(answer.Ranges) > 0, "cut %d has no range in {%v}", answer.Number, request.Ranges)
				readers.answerCount++
			}
			if readers.isStopped {
				readers.runningCount--
			} else {
				readCut(gateway, request)
			}
		})
	}
	for _, gateway := range s.Nodes {
		for index := range readerCount {
			readers.runningCount++
			readCut(gateway, &cutlinev1.GetCutRequest{Ranges: getRanges(index)})
		}
	}
	return readers
}

func (s *scenario) countRootCalls() (callCount int) {
	for _, replica := range s.ListReplicaNodes(rootID) {
		callCount += int(replica.GetRunning().GetReportTotals().RootCallCount)
	}
	return callCount
}

// measureLongestCutGap returns the longest time without a new cut on leader during duration.
func (s *scenario) measureLongestCutGap(leader *Node, duration time.Duration) (longest time.Duration) {
	sealedAt, cutCount := s.Scheduler.GetTime(), uint64(0)
	for end := sealedAt + duration; s.Scheduler.GetTime() < end; s.Scheduler.RunFor(time.Millisecond) {
		if current := leader.GetRunning().GetReportTotals().CutCount; current != cutCount {
			sealedAt, cutCount = s.Scheduler.GetTime(), current
		}
		longest = max(longest, s.Scheduler.GetTime()-sealedAt)
	}
	return longest
}

// Each task of a Raft loop takes 100 µs here, as on a slow machine, so a replica that posted every
// request to its loop would queue them in front of its Raft messages.
func TestCutReadersDoNotDelayCuts(t *testing.T) {
	options := scenarioOptions{seedCount: 2, meanDelay: 20 * time.Millisecond, Config: Config{RegionCount: 3, NodesPerRegion: 4, CellsPerRegion: 24}}
	runScenario(t, options, func(s *scenario) {
		const readerCount, duration = 1500, 3 * time.Second
		leader := s.waitForLeader(2*failoverTimeout, rootID, s.Nodes[0])
		for _, replica := range s.ListReplicaNodes(rootID) {
			replica.GetProcess().SetExecutorDelay("raft", 100*time.Microsecond)
		}
		baseline := s.measureLongestCutGap(leader, duration)
		initialCallCount := s.countRootCalls()
		readers := s.startCutReaders(readerCount, func(index int) *cutlinev1.KeyRange {
			if index%2 == 0 {
				return &cutlinev1.KeyRange{}
			}
			// Distinct requests cannot share a call.
			return &cutlinev1.KeyRange{Prefix: []byte{byte(index >> 8), byte(index)}}
		})
		gap := s.measureLongestCutGap(leader, duration)
		callCount := s.countRootCalls() - initialCallCount
		s.require(gap <= baseline+100*time.Millisecond, "with readers, no cut was sealed for %v; without, for %v", gap, baseline)
		s.require(readers.answerCount > 5000 && callCount < 2*readers.answerCount, "%d calls gave %d answers", callCount, readers.answerCount)
		readers.isStopped = true
		s.WaitUntil(3*time.Second, "the readers have stopped", func() bool { return readers.runningCount == 0 })
		for _, replica := range s.ListReplicaNodes(rootID) {
			replica.GetProcess().SetExecutorDelay("raft", 0)
		}
		for _, gateway := range s.Nodes {
			s.getLatestCut(gateway)
		}
	})
}
