package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func TestFirstAttemptAvoidsVoterWithFailedChannel(t *testing.T) {
	const maxPacketBytes, valueBytes = 1400, 2000
	runSeeds(t, scenarioOptions{Config: Config{NodesPerRegion: 4}, seedCount: 2}, func(s *scenario) {
		s.StopLoad()
		voters, key := s.findNodes(s.GetMembership(s.cell.ID).Voters), formatKey(s.cell, "key")
		outsider := excludeNodes(s.Nodes, voters...)[0]
		restartNodes(outsider)
		s.Scheduler.RunFor(failoverTimeout)
		voters[0].Machine.SetFirewall(environment.Firewall{MaxInboundBytes: maxPacketBytes})
		s.WaitUntil(3*failoverTimeout, "the first voter is demoted", func() bool {
			s.putRandomValue(key, valueBytes, voters[1])
			return voters[0].GetRunning().GetSpeedStatus().HasFailedChannels
		})
		s.WaitUntil(3*failoverTimeout, "a put with a short timeout succeeds", func() bool {
			return s.startOperation(outsider, &cutlinev1.Operation{
				Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: make([]byte, valueBytes),
				TimeoutMs: uint32(time.Second.Milliseconds()),
			})().Error == nil
		})
	})
}
