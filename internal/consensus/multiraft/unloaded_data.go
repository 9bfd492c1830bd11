package multiraft

import (
	"bytes"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

var errStoreInUse = errors.New("the replica is loading its checkpoint, or has loaded it")

// UnloadedData is what a replica would build its Machine from.
type UnloadedData struct {
	ReplicaID directory.ReplicaID
	// Store is nil if the replica has no checkpoint.
	Store *checkpoint.Store
	// Proposals are committed, and follow the checkpoint.
	Proposals [][]byte
}

// InspectUnloadedData calls inspect on a worker, with the proposals for which isSelected is true. The replica loads
// no Machine until inspect has returned. It is safe for concurrent use.
func (g *Group) InspectUnloadedData(isSelected func(proposal []byte) bool, inspect func(UnloadedData, error)) {
	workers := g.host.config.Workers
	g.loop.executor.Post(func() {
		if g.machine != nil || g.recovery.isRunning {
			workers.Post(func() { inspect(UnloadedData{}, errStoreInUse) })
			return
		}
		data := UnloadedData{ReplicaID: g.replicaID}
		for _, entry := range g.listEntries(g.base.Index+1, max(g.base.Index, g.hardState.Commit)+1) {
			if entry.Type == raftpb.EntryNormal && isSelected(entry.Data) {
				data.Proposals = append(data.Proposals, bytes.Clone(entry.Data))
			}
		}
		if !g.getStorageState().hasIntactStore() {
			workers.Post(func() { inspect(data, nil) })
			return
		}
		// checkpoint.Open removes unlisted files, so it must not overlap with a load.
		g.recovery.isRunning = true
		path := g.host.getStorePath(g.id, g.storeNumber)
		workers.Post(func() {
			var err error
			data.Store, err = checkpoint.Open(g.host.config.FS, path)
			if inspect(data, err); err == nil {
				data.Store.Close()
			}
			g.loop.executor.Post(func() { g.recovery.isRunning = false })
		})
	})
}
