package multiraft

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// startCopyHost returns a host that can only serve and fetch checkpoints.
func startCopyHost(machine *environment.Machine, id directory.NodeID) *Host {
	process := machine.StartProcess()
	nodeClock := clock.NewCluster(process, 0)
	endpoint := peer.NewEndpoint(peer.Config{
		Self: id, Network: process.GetNetwork(), Clock: nodeClock, Loop: process.NewExecutor("peer", 1), Logger: slog.New(slog.DiscardHandler),
		Starts: peer.AppendStart(nil, 0, 0), GetSyncedSequence: func() uint64 { return 0 }, IsStalled: func() bool { return false },
	}, &directory.Directory{Nodes: []directory.Node{{ID: 1, PeerAddress: "source"}, {ID: 2, PeerAddress: "receiver"}}})
	host := &Host{config: Config{FS: memoryfs.New(), Endpoint: endpoint, Clock: nodeClock, Workers: process.NewExecutor("recovery", 2)}}
	host.config.Background = flow.NewThrottle(flow.ThrottleConfig{
		GetElapsed: nodeClock.GetElapsed, PostAfter: host.config.Workers.PostAfter,
	})
	host.source.host = host
	endpoint.Serve(peer.MethodCheckpoint, host.source.handleCall)
	endpoint.Start()
	return host
}

func TestFetchCopiesManifestOfAnySize(t *testing.T) {
	content := make([]byte, transport.MaxMessageBytes+1)
	if _, err := rand.NewChaCha8([32]byte{}).Read(content); err != nil {
		t.Fatal(err)
	}
	stateSizes := []int{0, len(content)}
	// One of these makes the encoded manifest exactly one chunk.
	for size := maxChunkBytes - 16; size <= maxChunkBytes; size++ {
		stateSizes = append(stateSizes, size)
	}
	for _, stateSize := range stateSizes {
		scheduler := environment.NewScheduler(1)
		network := environment.NewNetwork(scheduler)
		sourceMachine, receiverMachine := network.AddMachine("source"), network.AddMachine("receiver")
		network.SetLink(receiverMachine, sourceMachine, environment.Link{Latency: time.Millisecond, DuplicateProbability: 0.2})
		source, receiver := startCopyHost(sourceMachine, 1), startCopyHost(receiverMachine, 2)
		manifest := checkpoint.Manifest{Metadata: checkpoint.Metadata{Index: 5, Term: 2}, State: content[:stateSize]}
		store, err := checkpoint.Create(source.config.FS, "/original", manifest)
		if err != nil {
			t.Fatal(err)
		}
		group := &Group{loop: &loop{executor: source.config.Workers}, store: store, checkpointState: checkpointState{base: manifest.Metadata}}
		group.isAdmitted.Store(true)
		group.isLoaded.Store(true)
		source.groups.Store(&map[directory.GroupID]*Group{2: group})

		var copied *checkpoint.Store
		request := fetchRequest{source: 1, group: 2, minIndex: manifest.Index, path: "/copy", isCancelled: new(atomic.Bool)}
		receiver.fetchCheckpoint(request, func(result *checkpoint.Store, resultErr error) { copied, err = result, resultErr })
		if scheduler.RunUntil(time.Minute, func() bool { return copied != nil || err != nil }); copied == nil {
			t.Fatalf("the copy of a state of %d bytes failed: %v", stateSize, err)
		}
		if state := copied.Acquire().Manifest.State; !bytes.Equal(state, manifest.State) {
			t.Fatalf("the copy of a state of %d bytes differs, and has %d bytes", stateSize, len(state))
		}
	}
}
