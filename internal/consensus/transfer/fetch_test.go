package transfer

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// storedReplica is a Replica whose checkpoint never changes.
type storedReplica struct{ store *checkpoint.Store }

func (r storedReplica) AcquireCheckpoint(_ Minimum, done func(*checkpoint.Version)) {
	done(r.store.Acquire())
}

func (storedReplica) RetainLog(directory.NodeID, time.Duration) {}

func (storedReplica) ReportCorruption(err error) { panic(err) }

func (storedReplica) IsMirrorCopy(directory.NodeID) bool { return false }

func startService(machine *environment.Machine, id directory.NodeID) *Service {
	process := machine.StartProcess()
	nodeClock := clock.NewCluster(process, 0)
	endpoint := peer.NewEndpoint(peer.Config{
		Self: id, Network: process.GetNetwork(), Clock: nodeClock, Loop: process.NewExecutor("peer", 1), Logger: slog.New(slog.DiscardHandler),
		Starts: peer.AppendStart(nil, 0, 0), GetSyncedSequence: func() uint64 { return 0 }, IsStalled: func() bool { return false },
	}, &directory.Directory{Nodes: []directory.Node{{ID: 1, PeerAddress: "source"}, {ID: 2, PeerAddress: "receiver"}}})
	workers := process.NewExecutor("recovery", 2)
	service := NewService(Config{FS: memoryfs.New(), Endpoint: endpoint, Clock: nodeClock, Workers: workers})
	endpoint.Start()
	return service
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
		source, receiver := startService(sourceMachine, 1), startService(receiverMachine, 2)
		manifest := checkpoint.Manifest{Metadata: checkpoint.Metadata{Index: 5, Term: 2}, State: content[:stateSize]}
		store, err := checkpoint.Create(source.config.FS, "/original", manifest)
		if err != nil {
			t.Fatal(err)
		}
		source.config.GetReplica = func(directory.GroupID) Replica { return storedReplica{store: store} }

		var copied *checkpoint.Store
		request := Request{Source: 1, Group: 2, Path: "/copy", IsCancelled: func() bool { return false }}
		receiver.FetchCheckpoint(request, func(result *checkpoint.Store, resultErr error) { copied, err = result, resultErr })
		if scheduler.RunUntil(time.Minute, func() bool { return copied != nil || err != nil }); copied == nil {
			t.Fatalf("the copy of a state of %d bytes failed: %v", stateSize, err)
		}
		if state := copied.Acquire().Manifest.State; !bytes.Equal(state, manifest.State) {
			t.Fatalf("the copy of a state of %d bytes differs, and has %d bytes", stateSize, len(state))
		}
	}
}

func FuzzDecodeCheckpointCall(f *testing.F) {
	f.Add(checkpointCall{
		operation: operationRead, group: 2, minimum: Minimum{Index: 3},
		leaseID: 4, fileNumber: 5, offset: 6, size: maxChunkBytes,
	}.encodePayload())
	f.Add(checkpointCall{size: maxChunkBytes + 1}.encodePayload())
	f.Fuzz(func(t *testing.T, payload []byte) {
		call, err := decodeCheckpointCall(payload)
		if err != nil {
			return
		}
		repeated, err := decodeCheckpointCall(call.encodePayload())
		if err != nil || repeated != call || call.size > maxChunkBytes {
			t.Fatalf("accepted %+v, which became %+v, error %v", call, repeated, err)
		}
	})
}
