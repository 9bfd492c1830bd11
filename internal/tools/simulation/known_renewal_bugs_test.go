package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/node"
)

// countLeasesExpiredUnderLoad returns how many holders lose their leases although they keep renewing them, while
// writerCount closed loops of unary puts run on each node.
func countLeasesExpiredUnderLoad(t *testing.T, seed uint64, writerCount int) (expiredCount int) {
	const ttl, holderCount, renewalRetryDelay = 3 * time.Second, 40, 50 * time.Millisecond
	const valueBytes, putRetryDelay = 16 << 10, 500 * time.Millisecond
	hardware := smallMachine
	hardware.CPU.BytesPerSecond = 16 << 20
	c := newSeededLimitedCluster(t, seed, 3, 2, hardware)
	store := c.newLeaseStore(c.Nodes...)
	var renewLease func(id int64)
	renewLease = func(id int64) {
		renewAt := c.Scheduler.GetTime() + ttl/3
		Request(chooseElement(store.random, c.Nodes), 2*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.RenewLeasesResponse, error)) {
			running.Leases.RenewLeases(leases.Caller{}, &cutlinev1.RenewLeasesRequest{Ids: []int64{id}}, attemptTimeout, respond)
		}, func(response *cutlinev1.RenewLeasesResponse, err error) {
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

	value, loadEndsAt := make([]byte, valueBytes), c.Scheduler.GetTime()+3*ttl
	var sendPut func(target *Node)
	sendPut = func(target *Node) {
		if c.Scheduler.GetTime() > loadEndsAt {
			return
		}
		put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(formatKey(c.Initial.Cells[0], "key")), Value: value}
		Request(target, cutlinev1.MaxTimeout, func(running *node.Node, respond func(bool, error)) {
			running.Gateway.Execute([]*cutlinev1.Operation{put}, func(result *cutlinev1.Result) { respond(result.Error == nil, nil) })
		}, func(isServed bool, _ error) {
			if isServed {
				sendPut(target)
			} else {
				c.Scheduler.Schedule(putRetryDelay, func() { sendPut(target) })
			}
		})
	}
	for index := range writerCount * len(c.Nodes) {
		sendPut(c.Nodes[index%len(c.Nodes)])
	}
	c.Scheduler.RunFor(5 * ttl)
	return expiredCount
}

// Renewals are refused with the puts, or wait behind the admitted ones, and the TTL runs meanwhile.
func TestKnownBugOverloadByUnaryPutsExpiresRenewedLeases(t *testing.T) {
	reserveClusterSlot(t)
	const seedCount, overloadWriterCount, controlWriterCount = 20, 1000, 4
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		if countLeasesExpiredUnderLoad(t, seed, overloadWriterCount) > 0 && countLeasesExpiredUnderLoad(t, seed, controlWriterCount) == 0 {
			return
		}
	}
	t.Fatalf("the overload expired no lease in %d seeds; if the bug is fixed, require that all leases survive", seedCount)
}
