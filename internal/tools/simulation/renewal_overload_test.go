package simulation

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/node"
)

// renewalLoad describes an overload of a cell in the first of regionCount regions, by writerCount closed loops of puts on
// each node of the last region.
type renewalLoad struct {
	regionCount, writerCount int
	// usesStreams selects a Go client for each node instead of unary calls.
	usesStreams bool
	// coreCounts is Config.CoreCounts. cpuBytesPerSecond is the speed of each node, or 0 for 16 MiB/s.
	coreCounts        []int
	cpuBytesPerSecond int64
}

// renewUnderLoad renews leases in the first region during load.
func renewUnderLoad(
	t *testing.T, seed uint64, load renewalLoad,
) (longestRenewal time.Duration, expiredCount, servedCount int) {
	const ttl, holderCount, renewalRetryDelay = 3 * time.Second, 40, 50 * time.Millisecond
	const valueBytes, putRetryDelay = 16 << 10, 500 * time.Millisecond
	hardware := smallMachine
	hardware.CPU.BytesPerSecond = cmp.Or(load.cpuBytesPerSecond, 16<<20)
	config := Config{Seed: seed, RegionCount: load.regionCount, NodesPerRegion: 3, CellsPerRegion: 2}
	config.CoreCounts = load.coreCounts
	c := newConfiguredLimitedCluster(t, config, hardware)
	holderNodes, writerNodes := c.ListRegionNodes(0), c.ListRegionNodes(load.regionCount-1)
	store := c.newLeaseStore(holderNodes...)
	failedCount := 0
	var renewLease func(id int64)
	renewLease = func(id int64) {
		renewAt := c.Scheduler.GetTime() + ttl/3
		Request(chooseElement(store.random, holderNodes), 2*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.RenewLeasesResponse, error)) {
			running.Leases.RenewLeases(leases.Caller{}, &cutlinev1.RenewLeasesRequest{Ids: []int64{id}}, attemptTimeout, respond)
		}, func(response *cutlinev1.RenewLeasesResponse, err error) {
			longestRenewal = max(longestRenewal, c.Scheduler.GetTime()-renewAt+ttl/3)
			switch {
			case err == nil && response.Renewals[0].Error == nil:
				c.Scheduler.Schedule(max(renewAt-c.Scheduler.GetTime(), 0), func() { renewLease(id) })
			case err == nil && response.Renewals[0].Error.Code == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND:
				expiredCount++
			default:
				c.Scheduler.Schedule(renewalRetryDelay, func() { renewLease(id) })
			}
		})
	}
	for range holderCount {
		renewLease(store.requireLease(ttl))
	}

	goClients := make(map[*Node]*GoClient)
	if load.usesStreams {
		for _, target := range writerNodes {
			goClients[target] = c.NewGoClient("writer-"+target.Identity.Name, clientLatency, target)
		}
	}
	value, loadEndsAt := make([]byte, valueBytes), c.Scheduler.GetTime()+3*ttl
	var sendPut func(target *Node)
	sendPut = func(target *Node) {
		if c.Scheduler.GetTime() > loadEndsAt {
			return
		}
		put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(formatKey(c.Initial.Cells[0], "key")), Value: value}
		handleResult := func(isServed bool, _ error) {
			if isServed {
				servedCount++
				sendPut(target)
			} else {
				failedCount++
				c.Scheduler.Schedule(putRetryDelay, func() { sendPut(target) })
			}
		}
		if writer := goClients[target]; writer != nil {
			writer.loop.Post(func() {
				writer.library.Submit(put, 0, func(result *cutlinev1.Result) { handleResult(result.Error == nil, nil) })
			})
			return
		}
		Request(target, cutlinev1.MaxTimeout, func(running *node.Node, respond func(bool, error)) {
			running.Gateway.Execute([]*cutlinev1.Operation{put}, func(result *cutlinev1.Result) { respond(result.Error == nil, nil) })
		}, handleResult)
	}
	for index := range load.writerCount * len(writerNodes) {
		sendPut(writerNodes[index%len(writerNodes)])
	}
	c.Scheduler.RunFor(5 * ttl)
	t.Logf("the longest renewal took %v; %d puts succeeded and %d failed", longestRenewal, servedCount, failedCount)
	return longestRenewal, expiredCount, servedCount
}

// requireRenewalsUnderLoad requires that the holders in a single region renew their leases promptly and lose none.
func requireRenewalsUnderLoad(t *testing.T, seed uint64, writerCount int) {
	longestRenewal, expiredCount, servedCount := renewUnderLoad(t, seed, renewalLoad{regionCount: 1, writerCount: writerCount})
	if expiredCount > 0 || longestRenewal >= attemptTimeout || servedCount < writerCount {
		t.Fatalf("%d leases have expired; expected none, renewals within %v and %d puts", expiredCount, attemptTimeout, writerCount)
	}
}

// The burst takes the node several times the queue delay of its admission, and has less than flow.LargeQueueBytes.
func TestDeferredUnaryPutsSucceedOrAreRefusedWithinTheirTimeouts(t *testing.T) {
	const burstCount, valueBytes, shortTimeout = 200, 16 << 10, 100 * time.Millisecond
	reserveClusterSlot(t)
	hardware := smallMachine
	hardware.CPU.BytesPerSecond = 16 << 20
	c := newSeededLimitedCluster(t, 1, 3, 2, hardware)
	value, successCount := make([]byte, valueBytes), 0
	sendPut := func(timeout time.Duration, done func(*cutlinev1.Result)) {
		put := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_PUT, formatKey(c.Initial.Cells[0], "key"))
		put.Value = value
		startUnrecorded(c.Nodes[0], put, timeout, done)
	}
	for _, member := range c.Nodes {
		member.SetDiskStalled(true)
	}
	for range burstCount {
		sendPut(10*time.Second, func(result *cutlinev1.Result) {
			if result.Error != nil {
				t.Fatalf("a put of the burst has failed: %v", result.Error)
			}
			successCount++
		})
	}
	c.Scheduler.RunFor(shortTimeout)
	sentAt := c.Scheduler.GetTime()
	result := Await(c, func(done func(*cutlinev1.Result)) { sendPut(shortTimeout, done) })
	duration := c.Scheduler.GetTime() - sentAt
	if result.Error.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED || duration > shortTimeout {
		t.Fatalf("the put with a timeout of %v returned {%v} after %v; expected OVERLOADED", shortTimeout, result, duration)
	}
	for _, member := range c.Nodes {
		member.SetDiskStalled(false)
	}
	c.WaitUntil(10*time.Second, "the burst has succeeded, and the node holds no request", func() bool {
		return successCount == burstCount && c.Nodes[0].GetRunning().Gateway.GetRequestBytes() == 0
	})
}

func TestOverloadByUnaryPutsExpiresNoRenewedLease(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= cmp.Or(*scenarioSeedCount, 3); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			reserveClusterSlot(t)
			requireRenewalsUnderLoad(t, seed, 1000)
		})
	}
}

// Forwarded writes are not deferred, so renewals wait behind them.
func TestKnownBugOverloadFromOtherRegionExpiresRenewedLeases(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= cmp.Or(*scenarioSeedCount, 1); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			reserveClusterSlot(t)
			load := renewalLoad{regionCount: 2, writerCount: 1000}
			if _, expiredCount, _ := renewUnderLoad(t, seed, load); expiredCount == 0 {
				t.Fatal("no lease has expired")
			}
		})
	}
}

// A renewal is sent when 2 s of its TTL remain. Whether a later one finds its lease expired depends on the seed.
func TestKnownBugOverloadOfSlowNodeDelaysRenewalsBeyondTTL(t *testing.T) {
	const remainingTTL = 2 * time.Second
	t.Parallel()
	for name, load := range map[string]renewalLoad{
		"streams_to_8_cores": {usesStreams: true, coreCounts: []int{8}, cpuBytesPerSecond: 3 << 19},
		"unary_calls":        {cpuBytesPerSecond: 1 << 19},
	} {
		load.regionCount, load.writerCount = 1, 1000
		for seed := uint64(1); seed <= cmp.Or(*scenarioSeedCount, 1); seed++ {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				reserveClusterSlot(t)
				if longestRenewal, _, _ := renewUnderLoad(t, seed, load); longestRenewal < remainingTTL {
					t.Fatalf("the longest renewal took %v, so the bug is fixed", longestRenewal)
				}
			})
		}
	}
}
