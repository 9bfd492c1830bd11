package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// runPartitionedGets sends local and remote gets through one Go client for 7 s, and requires that the local ones
// succeed. The node gets about as many remote ones as a server of the full peak. It returns their attempts per get.
func runPartitionedGets(t *testing.T, timeout time.Duration) float64 {
	t.Parallel()
	const remoteGetsPerMillisecond = 12
	c := StartCluster(t, Config{Seed: *firstSeed})
	localNodes := c.ListRegionNodes(0)
	goClient := c.NewGoClient("client", clientLatency, localNodes[0])
	var remoteCount, localFailureCount int
	submitGet := func(key string, done func(*cutlinev1.Result)) {
		get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)}
		goClient.loop.Post(func() { goClient.library.SubmitBorrowing(get, timeout, done) })
	}
	c.Network.Partition(localNodes[0].Machine, localNodes[1].Machine, localNodes[2].Machine)
	for range 7000 {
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
	c.Scheduler.RunFor(timeout)

	failureCounts := &localNodes[0].GetRunning().Gateway.GetStatistics().FailureCounts
	checkAtMost(t, "the number of failed local gets", localFailureCount, 0)
	return float64(failureCounts[cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE].Load()) / float64(remoteCount)
}

func TestRequestsForPartitionedRegionsAreNotAmplified(t *testing.T) {
	attemptsPerGet := runPartitionedGets(t, goClientTimeout)
	t.Logf("a remote get made %.1f attempts", attemptsPerGet)
	if attemptsPerGet < 1 || attemptsPerGet > 4 {
		t.Error("expected 1 to 4 attempts")
	}
}

// With the default timeout, the remote gets together would exceed Config.MaxOutstanding.
func TestRequestsForPartitionedRegionsDoNotFillClient(t *testing.T) {
	runPartitionedGets(t, cutlinev1.DefaultTimeout)
}
