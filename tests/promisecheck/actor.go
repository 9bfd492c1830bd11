package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/muralto/cutline/client"
)

// Actor issues the calls of a KeySpace, one at a time.
type Actor struct {
	*Observers
	random *rand.Rand
	node   *Node
	store  *client.Client
	space  KeySpace
}

func (o *Observers) createActor(stream int, node *Node, space KeySpace) *Actor {
	actor := &Actor{o, o.createRandom(stream), node, node.store, space}
	if actor.random.IntN(3) > 0 {
		endpoints := o.listPreferredEndpoints(node)
		if actor.random.IntN(2) == 0 {
			endpoints = slices.Compact([]string{node.endpoint, chooseElement(actor.random, o.nodes).endpoint})
		}
		actor.store = createClient(endpoints, actor.random.IntN(3) == 0)
	}
	return actor
}

func (o *Observers) startActors(ctx context.Context, running *sync.WaitGroup) {
	for index := range 12 {
		node := o.listRegionNodes(regionNames[index%3])[index/3%o.settings.nodesPerRegion]
		for space := range keySpaceCount {
			steps := listSteps(space, index)
			if space != etcdSpace {
				steps = append(steps, (*Actor).queryRange)
			}
			for stepIndex, step := range steps {
				actor := o.createActor(5000+100*index+20*int(space)+stepIndex, node, space)
				running.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
						step(actor)
					}
				})
			}
		}
	}
}

// listSteps returns the function that each actor of space repeats on the node with nodeIndex.
func listSteps(space KeySpace, nodeIndex int) []func(*Actor) {
	switch space {
	case etcdSpace:
		return []func(*Actor){(*Actor).useLease, (*Actor).useEtcdKeys, (*Actor).runEtcdWatch}
	case transferSpace:
		return []func(*Actor){
			(*Actor).runTransfer, (*Actor).readAccounts, (*Actor).readPresentAccounts, (*Actor).readSnapshot, (*Actor).runWatch,
			(*Actor).readWithinBounds, (*Actor).readCache,
		}
	case openLoopSpace:
		return []func(*Actor){(*Actor).readSnapshot, (*Actor).readWithinBounds}
	}
	steps := []func(*Actor){
		(*Actor).useLease,
		(*Actor).useLease,
		(*Actor).useKeys,
		(*Actor).useKeys,
		(*Actor).useLock,
		(*Actor).runWatch,
		(*Actor).readSnapshot,
		(*Actor).queryCut,
	}
	if nodeIndex >= 9 {
		steps = append(steps, (*Actor).usePin)
	}
	if nodeIndex < 2 {
		steps = append(steps, (*Actor).useBulkKeys)
	}
	return append(steps, (*Actor).readWithinBounds, (*Actor).readOwnWrite)
}

func (a *Actor) choosePrefix() string {
	shard := chooseElement(a.random, shards)
	if a.random.IntN(2) == 0 {
		shard = shards[slices.Index(regionNames, a.node.region)]
	}
	return a.space.getShardPrefix(shard)
}

func (a *Actor) chooseGroup() string {
	return fmt.Sprintf("%sg/%d/", a.choosePrefix(), a.random.IntN(6))
}

func (a *Actor) chooseKey() string {
	switch a.space {
	case transferSpace:
		return formatKey(a.choosePrefix(), a.random.IntN(accountsPerShard))
	case openLoopSpace:
		return formatKey(a.choosePrefix(), a.random.IntN(openLoopKeysPerShard))
	}
	if a.random.IntN(3) == 0 {
		return fmt.Sprint(a.chooseGroup(), a.random.IntN(6))
	}
	index := a.random.IntN(1 + a.random.IntN(100))
	key := formatKey(a.choosePrefix(), index)
	if index%8 == 7 { // These lengths surround the limits of inline keys, and reach the maximum.
		key += strings.Repeat("\x00\xff", 2048)[:[]int{128, 129, 255, 4096, 257, 2049}[index/8%6]-len(key)]
	}
	if a.space == etcdSpace && a.settings.usesRecovery {
		// Client.History, the reference, refuses a key that exceeds the maximum with the prefix of its namespace.
		return key[:min(len(key), 4096-len(a.getValuePrefix()))]
	}
	return key
}

func (a *Actor) chooseRange() client.Range {
	prefix := a.choosePrefix()
	if a.space == transferSpace || a.space == openLoopSpace {
		return chooseElement(a.random,
			[]client.Range{a.space.getKeys(), a.space.getKeys(), client.Prefix(prefix), getKeyRange(a.chooseKey())})
	}
	return chooseElement(
		a.random,
		[]client.Range{
			getKeyRange(a.chooseKey()),
			client.Prefix(a.chooseGroup()),
			client.Prefix(prefix + "k/"),
			client.Between(
				prefix+"g/3/2",
				prefix+"k/20",
			),
			client.Between("px/a/k/50", "px/b/g/3"),
			client.Between("px/c/k/70", "px/m/k/10"),
			client.Prefix(prefix),
		},
	)
}

// runCall records call with the result of send.
func (a *Actor) runCall(call *Call, send func(context.Context, *Call) error) *Call {
	ctx, cancel := context.WithTimeout(context.Background(),
		chooseElement(a.random, []time.Duration{150, 700, 2000, 4000, 4000})*time.Millisecond)
	defer cancel()
	call.ID, call.Node, call.IsEtcd = a.lastOperationID.Add(1), a.node.name, a.space == etcdSpace
	call.CallTime = time.Now().UnixMicro()
	a.finishCall(call, send(ctx, call))
	return call
}

// finishCall records that call has just returned err.
func (a *Actor) finishCall(call *Call, err error) {
	call.ReturnTime, call.Outcome = time.Now().UnixMicro(), classifyError(err)
	if err != nil {
		call.Error = err.Error()
	}
	a.recorder.updateHistory(func(history *History) {
		history.Spaces[a.space].Calls = append(history.Spaces[a.space].Calls, call)
	})
}
