package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/root"
)

// The client needs the rest of its timeout for another endpoint.
func TestIsolatedNodeRefusesChangeOfRootEarly(t *testing.T) {
	const timeout, maxDuration = 10 * time.Second, 3 * time.Second
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		s.StopLoad()
		rootNodes := s.ListReplicaNodes(rootID)
		for _, isolated := range []*Node{rootNodes[0], excludeNodes(s.Nodes, rootNodes...)[0]} {
			s.partitionNodes(isolated)
			s.Scheduler.RunFor(5 * time.Second)
			asOf := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: isolated.GetRunning().Gateway.GetClusterTime() + 1<<50}}
			for _, send := range []func(*root.Client, func(*cutlinev1.Pin, error)){
				func(caller *root.Client, done func(*cutlinev1.Pin, error)) {
					caller.CreatePin(&cutlinev1.CreatePinRequest{Name: "audit"}, timeout, done)
				},
				func(caller *root.Client, done func(*cutlinev1.Pin, error)) {
					caller.CreatePin(&cutlinev1.CreatePinRequest{Name: "audit", Snapshot: asOf}, timeout, done)
				},
				func(caller *root.Client, done func(*cutlinev1.Pin, error)) { caller.GetPin("audit", timeout, done) },
				func(caller *root.Client, done func(*cutlinev1.Pin, error)) {
					caller.ListPinSchedules(timeout, func(_ *cutlinev1.ListPinSchedulesResponse, err error) { done(nil, err) })
				},
			} {
				startedAt := s.Scheduler.GetTime()
				err := Await(s.Cluster, func(done func(error)) {
					Request(isolated, 2*timeout, func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
						send(running.Root, respond)
					}, func(_ *cutlinev1.Pin, err error) { done(err) })
				})
				duration := s.Scheduler.GetTime() - startedAt
				isRefused := cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
				s.require(isRefused && duration < maxDuration, "%s has returned %v after %v", isolated.Identity.Name, err, duration)
			}
			s.Network.Heal()
			s.waitForHealth()
		}
	})
}
