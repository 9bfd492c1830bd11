package main

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/client"
	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/workload"
)

// groupRouter hashes keys to groups.
type groupRouter struct {
	processCount, groupsPerLeader int
	// regionSegments has the key segment of each region if every process generates one
	// region. A region's keys then go to the groups that its process leads.
	regionSegments [][]byte
}

func newGroupRouter(processCount, groupsPerLeader, regionCount int) groupRouter {
	router := groupRouter{processCount: processCount, groupsPerLeader: groupsPerLeader}
	if regionCount == processCount {
		for region := range regionCount {
			router.regionSegments = append(router.regionSegments, []byte("/"+workload.GetRegionName(region)+"/"))
		}
	}
	return router
}

func (r groupRouter) getGroupCount() int { return r.processCount * r.groupsPerLeader }

func (r groupRouter) findGroup(key []byte) int {
	group := int(xxh3.Hash(key) % uint64(r.getGroupCount()))
	for region, segment := range r.regionSegments {
		if bytes.Contains(key, segment) {
			return group - group%r.processCount + region
		}
	}
	return group
}

// pendingRequest is a proposal or a ReadIndex request that Dragonboat has accepted.
type pendingRequest struct {
	state     *dragonboat.RequestState
	operation *cutlinev1.Operation
	done      func(*cutlinev1.Result)
}

// groupQueues holds the pending requests of one group. Those of one kind complete in
// about the order of submission, so one goroutine per queue awaits them.
type groupQueues struct {
	session    *client.Session
	gets, puts chan pendingRequest
}

// dragonboatConnection submits operations to the replicas of this process: one
// proposal per put, and one ReadIndex request per get. Dragonboat batches both.
type dragonboatConnection struct {
	host    *dragonboat.NodeHost
	router  groupRouter
	groups  []groupQueues
	cancel  context.CancelFunc
	waiters sync.WaitGroup
}

func newDragonboatConnection(host *dragonboat.NodeHost, router groupRouter) *dragonboatConnection {
	c := &dragonboatConnection{host: host, router: router}
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	// A group has a fraction of the load, and the collector scans its queues.
	const queueLength = maxOutstanding / 4
	for group := range router.getGroupCount() {
		queues := groupQueues{host.GetNoOPSession(getID(group)), make(chan pendingRequest, queueLength), make(chan pendingRequest, queueLength)}
		c.groups = append(c.groups, queues)
		for _, queue := range []chan pendingRequest{queues.gets, queues.puts} {
			c.waiters.Go(func() { c.awaitRequests(ctx, queue) })
		}
	}
	return c
}

func (c *dragonboatConnection) Submit(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result)) {
	group := &c.groups[c.router.findGroup(operation.Key)]
	request, queue := pendingRequest{operation: operation, done: done}, group.puts
	var err error
	if isGet(operation) {
		queue = group.gets
		request.state, err = c.host.ReadIndex(group.session.ShardID, timeout)
	} else {
		request.state, err = c.host.Propose(group.session, encodePut(operation.Key, operation.Value), timeout)
	}
	if err != nil {
		done(newFailure(err))
		return
	}
	select {
	case queue <- request:
	default:
		done(newFailure(errQueueFull))
	}
}

// Close abandons the pending requests.
func (c *dragonboatConnection) Close() error {
	c.cancel()
	c.waiters.Wait()
	return nil
}

func (c *dragonboatConnection) awaitRequests(ctx context.Context, queue <-chan pendingRequest) {
	for ctx.Err() == nil {
		var request pendingRequest
		select {
		case request = <-queue: // The common case avoids the lock of ctx.Done, which all waiters share.
		default:
			select {
			case request = <-queue:
			case <-ctx.Done():
				return
			}
		}
		result := c.awaitResult(request)
		request.state.Release()
		request.done(result)
	}
}

func (c *dragonboatConnection) awaitResult(request pendingRequest) *cutlinev1.Result {
	outcome := <-request.state.ResultC()
	if !outcome.Completed() {
		return newFailure(fmt.Errorf("the request did not complete: timeout %t, dropped %t", outcome.Timeout(), outcome.Dropped()))
	}
	if !isGet(request.operation) {
		return &cutlinev1.Result{Revision: int64(outcome.GetResult().Value)}
	}
	result, err := c.host.ReadLocalNode(request.state, request.operation)
	if err != nil {
		return newFailure(err)
	}
	return result.(*cutlinev1.Result)
}
