package multiraft

import (
	"fmt"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// A group without a surviving replica gets a new one as the source of its recovery. That replica starts either without
// keys, or with those of a donor: a replica of an ancestor that has not applied the split. The new replica is still in
// the epoch before the recovery, and is not admitted, so StartEpoch treats it like any other source.

// Donor is a Machine that can give a part of its keys to the source of another group.
type Donor interface {
	// DeriveCheckpoint writes the checkpoint of request, and calls done on any goroutine.
	DeriveCheckpoint(request Derivation, done func(error))
}

// Derivation describes the first checkpoint of a source.
type Derivation struct {
	Keys keyspace.Range
	// LostThrough and SharedRevision are those of directory.Recovery.
	LostThrough, SharedRevision int64

	Path     string
	Metadata checkpoint.Metadata
	// DonorIndex is the applied index of the donor, and Uncommitted holds the proposals after it.
	DonorIndex  uint64
	Uncommitted [][]byte
	// FeatureLevel is that of the cluster.
	FeatureLevel directory.FeatureLevel
	// FailedRequests is directory.Recovery.FailedRequests.
	FailedRequests []directory.FailedRequest
	// LaterParts has the exports of the keys that follow Keys in the same group.
	LaterParts [][]byte
}

// CreateEmptySource creates the voter of first, with state as its checkpoint, unless this node has a replica of
// the group with id or has removed that voter. done runs on any goroutine. Calls for one group must not overlap.
func (h *Host) CreateEmptySource(id directory.GroupID, first directory.Membership, state []byte, done func(error)) {
	h.CreateSource(id, first, done, func(path string, metadata checkpoint.Metadata, onWritten func(error)) {
		h.config.Workers.Post(func() {
			store, err := checkpoint.Create(h.config.FS, path, checkpoint.Manifest{Metadata: metadata, State: state})
			if err == nil {
				store.Close()
			}
			onWritten(err)
		})
	})
}

// DeriveSource is CreateEmptySource for the source of cell, which gets its keys from g. It fails until g has applied
// its log.
func (g *Group) DeriveSource(cell *directory.Cell, level directory.FeatureLevel, done func(error)) {
	g.host.CreateSource(cell.ID, cell.Membership, done, func(path string, metadata checkpoint.Metadata, onWritten func(error)) {
		g.loop.executor.Post(func() {
			isDrained := !g.isDeleted() && g.drainBacklog()
			donor, isLoaded := g.machine.(Donor)
			if !isDrained || !isLoaded || g.getDataState() != DataLoaded {
				onWritten(fmt.Errorf("the replica of group %d has not loaded its data", g.id))
				return
			}
			request := Derivation{
				Keys: cell.Range, LostThrough: cell.Recovery.LostThrough, Path: path, Metadata: metadata,
				DonorIndex: g.applied.index, Uncommitted: g.ListUncommitted(), FeatureLevel: level,
				FailedRequests: cell.Recovery.FailedRequests, SharedRevision: cell.Recovery.SharedRevision,
			}
			if observe := g.host.config.ObserveDerivation; observe != nil {
				observe(cell.ID, g, request)
			}
			donor.DeriveCheckpoint(request, onWritten)
		})
	})
}

// CreateSource is CreateEmptySource with the checkpoint that writeCheckpoint writes.
func (h *Host) CreateSource(
	id directory.GroupID, first directory.Membership, done func(error),
	writeCheckpoint func(path string, metadata checkpoint.Metadata, onWritten func(error)),
) {
	source := first.Voters[0]
	if h.GetGroup(id) != nil || h.HasRemoved(id, source) {
		done(nil)
		return
	}
	// The source is a learner of a voter that does not exist, so it cannot lead before StartEpoch.
	image := newInitialImage(source, directory.Membership{
		Generation: first.Generation - 2,
		Voters:     []directory.ReplicaID{directory.NewReplicaID(source.GetNode(), first.Generation-2)},
		Learners:   first.Voters,
	})
	image.storeNumber = getFirstStoreNumber(source) + 1
	writeCheckpoint(h.getStorePath(id, image.storeNumber), image.base, func(err error) {
		if err != nil {
			done(err)
			return
		}
		owner := h.getLoop(id)
		owner.executor.Post(func() {
			if h.GetGroup(id) == nil && !h.HasRemoved(id, source) {
				owner.addGroup(id, image).writeBase(nil)
			}
			done(nil)
		})
	})
}

// mustKeepKeys reports whether the replica may be neither deleted nor replaced by a copy, because a recovery may need
// it as a donor. removedBy is the membership that has removed it, or nil.
func (g *Group) mustKeepKeys(removedBy *directory.Membership) bool {
	check := g.host.config.MustKeepKeys
	return check != nil && g.getDataState() == DataLoaded && check(g, removedBy)
}
