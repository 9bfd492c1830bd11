package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// The node gets about as many requests for other regions as a server of the full peak.
func TestRequestsForPartitionedRegionsAreNotAmplified(t *testing.T) {
	t.Parallel()
	const remoteGetsPerMillisecond = 12
	c := StartCluster(t, Config{Seed: *firstSeed})
	localNodes := c.ListRegionNodes(0)
	goClient := c.NewGoClient("client", clientLatency, localNodes[0])
	var remoteCount, localFailureCount int
	submitGet := func(key string, done func(*cutlinev1.Result)) {
		get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)}
		goClient.loop.Post(func() { goClient.library.SubmitBorrowing(get, 0, done) })
	}
	c.Network.Partition(localNodes[0].Machine, localNodes[1].Machine, localNodes[2].Machine)
	for range 5000 {
		submitGet("r00/key", func(result *cutlinev1.Result) {
			if result.Error != nil {
				localFailureCount++
			}
		})
		for range remoteGetsPerMillisecond {
			submitGet("r01/key", func(*cutlinev1.Result) { remoteCount++ })
		}
		c.Scheduler.RunFor(time.Millisecond)
	}
	c.Scheduler.RunFor(goClientTimeout)

	failureCounts := &localNodes[0].GetRunning().Gateway.GetStatistics().FailureCounts
	attemptsPerGet := float64(failureCounts[cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE].Load()) / float64(remoteCount)
	t.Logf("%d remote gets made %.1f attempts each", remoteCount, attemptsPerGet)
	if attemptsPerGet < 1 || attemptsPerGet > 4 {
		t.Errorf("a remote get made %.1f attempts; expected 1 to 4", attemptsPerGet)
	}
	checkAtMost(t, "the number of failed local gets", localFailureCount, 0)
}
