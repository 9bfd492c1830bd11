package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/consensus/transfer"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// newTransferService returns the service that copies checkpoints from and to the replicas of host.
func newTransferService(host *Host) *transfer.Service {
	return transfer.NewService(transfer.Config{
		FS:                 host.config.FS,
		Endpoint:           host.config.Endpoint,
		Clock:              host.config.Clock,
		Workers:            host.config.Workers,
		CoreCount:          host.config.CoreCount,
		Background:         host.config.Background,
		MoveBytesPerSecond: host.config.MoveBytesPerSecond,
		Planner:            host.config.CopyPlanner,
		GetReplica: func(id directory.GroupID) transfer.Replica {
			if group := host.GetGroup(id); group != nil {
				return copiedReplica{group: group}
			}
			return nil
		},
	})
}

// GetMovedBytes returns the checkpoint bytes that this node has received for moves, which excludes repairs.
func (h *Host) GetMovedBytes() uint64 { return h.transfers.GetMovedBytes() }

// selectLocalFiles makes request fetch only what this node lacks.
func (r *recovery) selectLocalFiles(request *transfer.Request) {
	g, config := r.group, &r.group.host.config
	_, isSplitter := g.machine.(Splitter)
	switch {
	case config.CopyPlanner == nil || r.needsWholeCopy || r.hasLinkFailed:
	case isSplitter && !r.isDegraded():
		request.Local = r.store.Acquire()
	case r.mayHaveAncestor():
		request.Local = config.AcquireAncestorFiles(g.id)
		request.IsLocalAncestor = true
	}
}

// errHistorySpace ends a copy whose older history has failed Config.CheckHistorySpace.
var errHistorySpace = errors.New("the older history must wait")

// selectScope lets the copy of a cell defer older history. A new mirror and a move into another region do so only if that
// does not fit. No write waits for either, and each would be the source of a recovery if the region of the voters were lost.
func (r *recovery) selectScope(request *transfer.Request) {
	g, config := r.group, &r.group.host.config
	if config.CheckHistorySpace == nil || config.Endpoint.GetFeatureLevel() < directory.FeatureLevelDeferredHistory || g.id == directory.RootGroupID {
		return
	}
	// After an I/O error, the copy replaces files that may be intact, and may be the last with the older history.
	hasUnreadableFiles := r.isDegraded() || r.hasLinkFailed || g.getStorageState() == storageUnloaded
	if hasUnreadableFiles && !g.getHistoryGap().IsOpen {
		request.RefusesGap = true
		return
	}
	known := g.changes.getNewestMembership()
	isNewMirror := request.Local == nil && known.IsMirrorNode(g.replicaID.GetNode())
	// A move of several voters counts as a repair while one of the old ones is down, but needs two whole copies in any case.
	isMove := request.Class == transfer.ClassMove || known.IsChanging() && len(known.ListJoining()) > 1 && !known.IsRecoveryGrowth()
	isRemoteMove := isMove && !slices.ContainsFunc(directory.ListNodes(known.Voters), config.Endpoint.IsRegional)
	if !isNewMirror && !isRemoteMove || r.lacksHistorySpace {
		request.Scope = checkpoint.ScopeCurrent
		return
	}
	request.CheckSpace = func(writtenBytes, remainingBytes int64) error {
		if err := config.CheckHistorySpace(g.id, writtenBytes, remainingBytes); err != nil {
			return fmt.Errorf("%w: %w", errHistorySpace, err)
		}
		return nil
	}
}

// mayHaveAncestor reports whether this is a replica of a child that has never had files.
func (r *recovery) mayHaveAncestor() bool {
	g := r.group
	return g.id >= directory.FirstChildID && g.storeNumber == 0 && g.machine == nil
}

// copiedReplica implements transfer.Replica.
type copiedReplica struct{ group *Group }

func (r copiedReplica) AcquireCheckpoint(minimum transfer.Minimum, done func(*checkpoint.Version)) {
	g := r.group
	g.loop.executor.Post(func() {
		switch {
		case !g.IsServing():
			done(nil)
		case g.getStorageState().isBranch() || g.base.Index < minimum.Index || g.base.Membership.Generation < minimum.Generation:
			g.truncation.requestCheckpoint()
			done(nil)
		default:
			done(g.recovery.store.Acquire())
		}
	})
}

func (r copiedReplica) RetainLog(receiver directory.NodeID, until time.Duration) {
	r.group.truncation.copyReceiver.Store(uint64(receiver))
	r.group.truncation.copiedUntil.Store(int64(until))
}

func (r copiedReplica) ReportCorruption(err error) { r.group.ReportCorruption(err) }

func (r copiedReplica) IsMirrorCopy(receiver directory.NodeID) bool {
	membership := r.group.GetMembership()
	return membership.IsMirrorNode(receiver) && !membership.RestoresVoter(r.group.host.IsMissing)
}
