package main

import (
	"context"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// pinnedRate is the operations per second of a client that uses only one node.
var pinnedRate int

const openLoopKeysPerShard = 60

// startOpenLoopClients starts a pinned client for each node, and a fast client for each region. A pinned client
// keeps sending to a paused or isolated node, so a deposed leader receives reads that follow the writes of its
// successor. A fast client routes directly to the replicas in the zone of its first node, if that has several nodes.
func (o *Observers) startOpenLoopClients(ctx context.Context, running *sync.WaitGroup) {
	startClient := func(stream int, name string, node *Node, endpoints []string, rate int) {
		actor := &Actor{o, o.createRandom(stream), node, o.createTenantClient(endpoints), openLoopSpace}
		running.Go(func() { actor.submitAtRate(ctx, name, rate) })
	}
	for index, node := range o.nodes {
		startClient(7000+index, "pinned", node, []string{node.endpoint}, pinnedRate)
		if node == o.listRegionNodes(node.region)[0] {
			endpoints := o.listPreferredEndpoints(node)
			if index == 0 {
				endpoints = append(endpoints, listEndpoints(o.spareNodes)...)
			}
			startClient(7100+index, "fast", node, endpoints, o.settings.fastRate)
		}
	}
	if o.settings.useTLS {
		for index, shard := range shards {
			running.Go(func() { o.toggleGrant(ctx, o.createRandom(7200+index), openLoopSpace.getShardPrefix(shard)) })
		}
	}
}

// submitAtRate submits rate operations per second until ctx ends, and waits for their results.
func (a *Actor) submitAtRate(ctx context.Context, name string, rate int) {
	const maxBurstDuration = 200 * time.Millisecond
	var outstanding sync.WaitGroup
	var dueCount float64
	for lastTime := time.Now(); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		now := time.Now()
		dueCount += min(now.Sub(lastTime), maxBurstDuration).Seconds() * float64(rate)
		lastTime = now
		for ; dueCount >= 1; dueCount-- {
			outstanding.Add(1)
			a.submitCall(name, outstanding.Done)
		}
	}
	outstanding.Wait()
}

func (a *Actor) submitCall(name string, done func()) {
	key := a.chooseKey()
	call := &Call{ID: a.lastOperationID.Add(1), Kind: name + "-get", Node: a.node.name}
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)}
	switch a.random.IntN(20) {
	case 0:
		call.Kind, call.Puts = name+"-put", []Put{{Key: key}}
		operation.Type, operation.Value = cutlinev1.OperationType_OPERATION_TYPE_PUT, call.formatValue()
	case 1:
		call.Kind, call.Puts = name+"-increment", []Put{{Key: key}}
		operation.Type, operation.Delta = cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, call.ID
	}
	call.CallTime = time.Now().UnixMicro()
	a.store.SubmitBorrowing(operation, 4*time.Second, func(result *cutlinev1.Result) {
		defer done()
		var err error
		switch {
		case result.Error != nil:
			err = client.ConvertError(result.Error)
		case len(call.Puts) > 0:
			call.Revision = result.Revision
		default:
			call.Reads = []Read{{Keys: getKeyRange(key), Revision: result.Revision, IsCurrent: true}}
			if result.Row != nil {
				call.Reads[0].Rows = convertAPIRows(result.Row)
				call.Reads[0].Rows[0].Key = key
			}
		}
		a.finishCall(call, err)
	})
}
