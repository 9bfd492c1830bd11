package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
)

// A split takes two entries. After the announcement, each replica copies the records of the
// child in short steps, while the cell keeps serving. The leader proposes the split once its
// own copy has caught up, so the child starts at once. A replica that is not prepared copies
// after the split, and meanwhile only stores the log of the child.

const (
	// splitStepInterval separates the steps of copying and purging, so they take a third of a loop.
	// A saturated loop runs them late, and makes up for that with up to maxCatchUpStepCount at once.
	splitStepInterval   = time.Millisecond
	maxCatchUpStepCount = 6
	// The leader waits a further 1/followerMarginDivisor of its copying time for slower followers.
	followerMarginDivisor = 4
	// preparationTimeout is how long a finished copy waits for its split.
	preparationTimeout = 10 * time.Second
	// maxFinalStepCount bounds the steps that run within the Apply of a split.
	maxFinalStepCount = 4
)

type splitState struct {
	// prepared builds the child of the announced split, or is nil. It caught up at readyAt, unless that is 0.
	prepared           *cell.Divider
	startedAt, readyAt time.Duration
	// children are those of applied splits whose copies are unfinished, oldest first.
	children  []*pendingChild
	isPurging bool
	// stepDueAt is the time of the next step, or 0 if none is scheduled.
	stepDueAt time.Duration

	// requestedKey is where this leader is splitting the cell, or nil.
	requestedKey []byte
	// isAutomatic is set if the size or the load of the cell has selected requestedKey.
	isAutomatic bool
	// authorID is the first principal that has asked for requestedKey, or 0.
	authorID uint32
	// No further entry is proposed before nextProposalAt, unless the last one is applied.
	nextProposalAt time.Duration
}

type pendingChild struct {
	id      directory.GroupID
	group   *multiraft.Child
	divider *cell.Divider
	history *history.History
	store   *checkpoint.Store
	// isTail is set if the child continues a sequence of ascending keys.
	isTail bool
}

// RequestSplit asks the local replica of a cell to split it at key, and calls done on any
// goroutine. The result is nil if key is a boundary of the cell, INVALID if it cannot become
// one, and otherwise UNAVAILABLE: the caller repeats the request until the split is applied.
func (m *Manager) RequestSplit(id directory.GroupID, authorID uint32, key []byte, done func(*cutlinev1.Error)) {
	m.runOnReplica(id, done, func(target *replica) { done(target.requestSplit(authorID, key)) })
}

func (r *replica) requestSplit(authorID uint32, key []byte) *cutlinev1.Error {
	switch keys := r.cell.GetRange(); {
	case bytes.Equal(key, keys.Start):
		return r.keepFirstKey(authorID)
	case !keys.Contains(key):
		return newUnavailableError("cell %d does not own key %q", r.id, key)
	case !r.group.IsLeader():
		return r.convertGroupError(multiraft.ErrNotLeader)
	}
	if err := r.cell.CheckSplitKey(key); err != nil {
		return err
	}
	if r.split.requestedKey == nil {
		r.split.requestedKey = key
		r.split.isAutomatic = false
		r.split.authorID = authorID
		r.wakeGroup()
		r.advanceSplit(r.config.Clock.GetElapsed())
	}
	if bytes.Equal(r.split.requestedKey, key) {
		r.split.isAutomatic = false
		r.split.authorID = cmp.Or(r.split.authorID, authorID)
	}
	return newUnavailableError("cell %d is preparing a split at key %q", r.id, r.split.requestedKey)
}

func (s *splitState) isPreparedFor(key []byte) bool {
	return s.prepared != nil && bytes.Equal(s.prepared.GetRange().Start, key)
}

// advanceSplit proposes the next entry of the requested split, if one is due.
func (r *replica) advanceSplit(now time.Duration) {
	s := &r.split
	if s.requestedKey == nil || now < s.nextProposalAt {
		return
	}
	if !r.group.IsLeader() || r.cell.CheckSplitKey(s.requestedKey) != nil {
		s.requestedKey = nil
		return
	}
	isPrepared := s.isPreparedFor(s.requestedKey)
	if isPrepared && (s.readyAt == 0 || now < s.readyAt+(s.readyAt-s.startedAt)/followerMarginDivisor) {
		return
	}
	entryTime, isValid := r.config.Clock.GetClusterTime()
	if !isValid || !r.group.CanSplit() || r.cell.GetMergeState().Open != nil || r.checkRecoveredKeys() != nil {
		s.requestedKey = nil
		return
	}
	split := directory.Split{Parent: r.id, Key: s.requestedKey, AuthorID: s.authorID}
	split.IsAutomatic = s.isAutomatic
	if isPrepared {
		split.Child, split.Membership = r.group.NewChildID(), r.group.GetMembership().NewChildMembership()
	}
	if r.group.ProposeSplit(cell.EncodeSplitEntry(entryTime, split)) == nil {
		s.nextProposalAt = now + proposalTimeout
		r.expiry.timing.lastProposalTime = entryTime
	}
}

// applySplitEntry is Apply for the announcement of a split, or for the split.
func (r *replica) applySplitEntry(data []byte) error {
	s := &r.split
	r.cellMutex.Lock()
	split, childState, err := r.cell.ApplySplit(data)
	r.cellMutex.Unlock()
	if err != nil {
		return err
	}
	s.nextProposalAt = 0
	if split.Key == nil {
		return nil
	}
	if !s.isPreparedFor(split.Key) {
		r.dropPreparation()
		keys := keyspace.Range{Start: split.Key, End: r.history.GetOwnedRange().End}
		s.prepared, s.startedAt = r.cell.NewDivider(keys, r.random.Uint64()), r.config.Clock.GetElapsed()
	}
	r.scheduleSplitStep()
	if childState == nil {
		return nil
	}
	s.prepared.SetState(childState)
	if group := r.group.CreateChild(split); group != nil {
		child := &pendingChild{id: split.Child, group: group, divider: s.prepared}
		child.isTail = split.IsAutomatic && r.load.sequence.endsIn(s.prepared.GetRange())
		if child.history, child.store, err = r.history.Branch(s.prepared.GetRange(), group.GetStorePath()); err != nil {
			group.Abandon()
			return fmt.Errorf("branch the history at key %q: %w", split.Key, err)
		}
		s.children, s.prepared = append(s.children, child), nil
	}
	r.dropPreparation()
	r.history.Narrow(split.Key)
	r.publishDescriptor()
	s.isPurging, s.requestedKey = true, nil
	r.load.restartMeasurement(r.config.Clock.GetElapsed())
	for step := 0; step < maxFinalStepCount && len(s.children) > 0; step++ {
		r.copyForChild()
	}
	r.config.Logger.Info("split a cell", "cell", r.id, "child", split.Child, "revision", split.Revision, "is_prepared", len(s.children) == 0)
	r.config.OnSplits([]directory.Split{split})
	return nil
}

func (r *replica) dropPreparation() {
	if s := &r.split; s.prepared != nil {
		s.prepared.Release()
	}
	r.split.prepared, r.split.readyAt = nil, 0
}

// copyForChild runs one step for the oldest pending child, and starts it if that was the last.
func (r *replica) copyForChild() {
	child := r.split.children[0]
	if !child.divider.CopyBatch() {
		return
	}
	r.split.children[0], r.split.children = nil, r.split.children[1:]
	created := r.manager.newReplica(child.id, child.history, child.divider.Finish())
	created.expiry.timing.previousLeader = r.expiry.timing.previousLeader
	if child.isTail {
		created.startTail()
	}
	r.quota.unpurgedBytes += created.cell.GetRecordBytes()
	r.publishSize()
	r.manager.unstartedChildren.Store(child.id, created)
	child.group.Install(created, child.store, func(group *multiraft.Group) { created.group = group })
}

func (r *replica) scheduleSplitStep() {
	if r.split.stepDueAt == 0 {
		r.split.stepDueAt = r.config.Clock.GetElapsed() + splitStepInterval
		r.loop.executor.PostAfter(splitStepInterval, r.runSplitSteps)
	}
}

func (r *replica) runSplitSteps() {
	now := r.config.Clock.GetElapsed()
	stepCount := min(1+max(0, now-r.split.stepDueAt)/(2*splitStepInterval), maxCatchUpStepCount)
	r.split.stepDueAt = 0
	for range stepCount {
		if r.isClosed.Load() || !r.runSplitStep(now) {
			return
		}
	}
	r.scheduleSplitStep()
}

func (r *replica) runSplitStep(now time.Duration) (mayHaveMore bool) {
	switch s := &r.split; {
	case len(s.children) > 0:
		r.copyForChild()
	case s.isPurging:
		ownedBytes := r.cell.GetRecordBytes() - r.quota.unpurgedBytes
		s.isPurging = r.purgeBatches()
		r.quota.unpurgedBytes = max(r.cell.GetRecordBytes()-ownedBytes, 0)
	case s.prepared == nil:
		return false
	case s.prepared.CopyBatch():
		if s.readyAt == 0 {
			s.readyAt = now
		}
		// Further results are copied with each tick.
		r.advanceSplit(now)
		return false
	}
	return true
}

func (r *replica) purgeBatches() (mayHaveMore bool) {
	const batchCount = 4
	for range batchCount {
		r.cellMutex.Lock()
		mayHaveMore = r.cell.PurgeBatch()
		r.cellMutex.Unlock()
		if !mayHaveMore {
			return false
		}
	}
	return true
}

func (r *replica) tickSplit(now time.Duration) {
	if s := &r.split; s.readyAt != 0 && now >= s.readyAt+preparationTimeout {
		r.dropPreparation()
	} else if s.prepared != nil {
		r.scheduleSplitStep()
	}
	r.measureLoad(now)
	r.advanceSplit(now)
	if r.split.requestedKey == nil && r.load.isSplitting.Load() {
		r.load.isSplitting.Store(false)
	}
}

func (r *replica) closeSplits() {
	r.dropPreparation()
	for _, child := range r.split.children {
		child.divider.Release()
		child.history.Close()
		child.store.Close()
		r.config.FlushWorkers.Post(child.store.ReleaseOrigin)
		child.group.Abandon()
	}
	r.split.children = nil
}

func (s *splitState) getMemoryBytes() (total int64) {
	if s.prepared != nil {
		total = s.prepared.GetMemoryBytes()
	}
	for _, child := range s.children {
		total += child.divider.GetMemoryBytes()
	}
	return total
}

// descriptor is what a cell owns, and how that came about. It is immutable.
type descriptor struct {
	keys          keyspace.Range
	splits        []directory.Split
	lostIntervals []directory.LostInterval
	merge         cell.MergeState
}

// publishDescriptor must precede the position of the entry that has changed the descriptor.
func (r *replica) publishDescriptor() {
	r.descriptor.Store(&descriptor{
		keys: r.cell.GetRange(), splits: r.cell.ListSplits(), lostIntervals: r.cell.ListLostIntervals(),
		merge: r.cell.GetMergeState(),
	})
}

// ListSplits implements multiraft.Splitter. It is safe for concurrent use.
func (r *replica) ListSplits() []directory.Split { return r.descriptor.Load().splits }

// ListSplits returns the splits that the local replica of a cell has applied, oldest first.
func (m *Manager) ListSplits(id directory.GroupID) []directory.Split {
	if hosted := m.registry.Load().byID[id]; hosted != nil {
		return hosted.ListSplits()
	}
	return nil
}

// GetRange returns the keys of the local replica of a cell, or the zero Range if there is none.
func (m *Manager) GetRange(id directory.GroupID) keyspace.Range {
	if hosted := m.registry.Load().byID[id]; hosted != nil {
		return hosted.descriptor.Load().keys
	}
	return keyspace.Range{}
}
