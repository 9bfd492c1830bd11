package twophase

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// State holds the intents and the decisions of one cell. The zero State is empty. Methods that do not change it are
// safe for concurrent use.
type State struct {
	// intentCount is first, so that a cell can keep it in the cache line of its revision.
	intentCount int
	// intents and decisions are keyed by revision. Each has that of its own command.
	intents            btree.Map[int64, *Intent]
	decisions          btree.Map[int64, *Decision]
	intentsByAttempt   map[AttemptID][]*Intent
	decisionsByAttempt map[AttemptID]*Decision
	locks              lockIndex

	memoryBytes            int64
	intentBytesByPrincipal map[uint32]int64
}

// HasIntents reports whether any key may be locked.
func (s *State) HasIntents() bool { return s.intentCount > 0 }

// IsEmpty reports whether s has neither an intent nor a decision.
func (s *State) IsEmpty() bool { return s.memoryBytes == 0 }

// GetMemoryBytes returns the approximate size of s.
func (s *State) GetMemoryBytes() int64 { return s.memoryBytes }

// GetIntentBytes returns the part of GetMemoryBytes that holds the intents of principal.
func (s *State) GetIntentBytes(principal uint32) int64 { return s.intentBytesByPrincipal[principal] }

// FindIntent returns the intent of attempt whose Key is key, or nil.
func (s *State) FindIntent(attempt AttemptID, key []byte) *Intent {
	for _, intent := range s.intentsByAttempt[attempt] {
		if bytes.Equal(intent.Key, key) {
			return intent
		}
	}
	return nil
}

// HasIntentAt reports whether an intent has revision.
func (s *State) HasIntentAt(revision int64) bool {
	_, exists := s.intents.Get(revision)
	return exists
}

// AddIntent stores intent, whose revision exceeds those of all others, and takes its locks.
func (s *State) AddIntent(intent *Intent) {
	if s.intentsByAttempt == nil {
		s.intentsByAttempt = make(map[AttemptID][]*Intent)
		s.intentBytesByPrincipal = make(map[uint32]int64)
	}
	s.intentCount++
	s.intents.Load(intent.Revision, intent)
	s.intentsByAttempt[intent.Attempt] = append(s.intentsByAttempt[intent.Attempt], intent)
	s.locks.addLocks(intent)
	s.memoryBytes += intent.getMemoryBytes()
	s.intentBytesByPrincipal[intent.Principal] += intent.getMemoryBytes()
}

// RemoveIntent removes a result of FindIntent, and releases its locks.
func (s *State) RemoveIntent(intent *Intent) {
	s.intentCount--
	s.intents.Delete(intent.Revision)
	if parts := s.intentsByAttempt[intent.Attempt]; len(parts) == 1 {
		delete(s.intentsByAttempt, intent.Attempt)
	} else {
		s.intentsByAttempt[intent.Attempt] = slices.DeleteFunc(parts, func(part *Intent) bool { return part == intent })
	}
	s.locks.removeLocks(intent)
	s.memoryBytes -= intent.getMemoryBytes()
	s.intentBytesByPrincipal[intent.Principal] -= intent.getMemoryBytes()
}

// ScanIntents yields the intents whose revisions are at least firstRevision, with those revisions, in their order.
func (s *State) ScanIntents(firstRevision int64) iter.Seq2[int64, *Intent] {
	return func(yield func(int64, *Intent) bool) { s.intents.Ascend(firstRevision, yield) }
}

// ListIntents returns all intents, in the order of their revisions.
func (s *State) ListIntents() []*Intent { return s.intents.Values() }

// FindDecision returns the decision of attempt, or nil.
func (s *State) FindDecision(attempt AttemptID) *Decision { return s.decisionsByAttempt[attempt] }

// AddDecision stores decision, whose attempt has none.
func (s *State) AddDecision(decision *Decision) {
	if s.decisionsByAttempt == nil {
		s.decisionsByAttempt = make(map[AttemptID]*Decision)
	}
	s.decisions.Load(decision.Revision, decision)
	s.decisionsByAttempt[decision.Attempt] = decision
	s.memoryBytes += decision.getMemoryBytes()
}

// RemoveDecision removes the decision of attempt, if there is one.
func (s *State) RemoveDecision(attempt AttemptID) {
	if decision := s.decisionsByAttempt[attempt]; decision != nil {
		s.decisions.Delete(decision.Revision)
		delete(s.decisionsByAttempt, attempt)
		s.memoryBytes -= decision.getMemoryBytes()
	}
}

// SharesDecisionRevision reports whether s and other have decisions with equal revisions, which one State cannot hold.
func (s *State) SharesDecisionRevision(other *State) bool {
	return slices.ContainsFunc(other.decisions.Keys(), func(revision int64) bool {
		_, exists := s.decisions.Get(revision)
		return exists
	})
}

// ScanDecisions is ScanIntents for the decisions.
func (s *State) ScanDecisions(firstRevision int64) iter.Seq2[int64, *Decision] {
	return func(yield func(int64, *Decision) bool) { s.decisions.Ascend(firstRevision, yield) }
}

// Snapshot is an immutable copy of a State, in the order of revisions.
type Snapshot struct {
	intents   []*Intent
	decisions []*Decision
}

// CaptureSnapshot returns the content of s.
func (s *State) CaptureSnapshot() Snapshot {
	if s.IsEmpty() {
		return Snapshot{}
	}
	return Snapshot{intents: s.intents.Values(), decisions: s.decisions.Values()}
}

// IsEmpty reports whether s has neither an intent nor a decision.
func (s Snapshot) IsEmpty() bool { return len(s.intents) == 0 && len(s.decisions) == 0 }

// SelectRange returns the part of s that belongs to a cell with keys.
func (s Snapshot) SelectRange(keys keyspace.Range) (selected Snapshot) {
	for _, intent := range s.intents {
		if intent.IsWithin(keys) {
			selected.intents = append(selected.intents, intent)
		}
	}
	for _, decision := range s.decisions {
		if keys.Contains(decision.HomeKey) {
			selected.decisions = append(selected.decisions, decision)
		}
	}
	return selected
}

// BuildState returns a State with the content of s.
func (s Snapshot) BuildState() (state State) {
	for _, intent := range s.intents {
		state.AddIntent(intent)
	}
	for _, decision := range s.decisions {
		state.AddDecision(decision)
	}
	return state
}

// AppendEncoding appends the input of ReadSnapshot to buffer.
func (s Snapshot) AppendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(s.intents)))
	for _, intent := range s.intents {
		buffer = append(buffer, intent.Attempt[:]...)
		buffer = codec.AppendBytes(buffer, intent.Key)
		buffer = codec.AppendBytes(buffer, intent.encodedPrepare)
		buffer = codec.AppendInt(buffer, intent.Priority.Deadline)
		buffer = codec.AppendUint(buffer, uint64(intent.Principal))
		buffer = codec.AppendInt(buffer, intent.Revision)
	}
	buffer = codec.AppendUint(buffer, uint64(len(s.decisions)))
	for _, decision := range s.decisions {
		buffer = append(buffer, decision.Attempt[:]...)
		buffer = codec.AppendInt(buffer, int64(decision.Verdict))
		buffer = codec.AppendInt(buffer, decision.Revision)
		buffer = codec.AppendBytes(buffer, decision.HomeKey)
		buffer = appendByteStrings(buffer, decision.PartKeys)
	}
	return buffer
}

// ReadSnapshot reads what AppendEncoding wrote, or fails reader. The result does not alias the input.
func ReadSnapshot(reader *codec.Reader) (snapshot Snapshot) {
	for range reader.ReadCount() {
		prepare := cutlinev1.Operation{
			RequestId: reader.ReadFixed(len(AttemptID{})), Key: reader.ReadBytes(), Value: reader.ReadBytes(),
			Deadline: reader.ReadInt(), Principal: uint32(reader.ReadUint()),
		}
		intent, _, err := NewIntent(&prepare, reader.ReadInt(), nil)
		if err != nil {
			reader.Fail()
			return Snapshot{}
		}
		snapshot.intents = append(snapshot.intents, intent)
	}
	for range reader.ReadCount() {
		decision := &Decision{
			Resolve: Resolve{Attempt: readID(reader), Verdict: Verdict(reader.ReadInt()), Revision: reader.ReadInt()},
			HomeKey: bytes.Clone(reader.ReadBytes()),
		}
		for _, key := range readByteStrings(reader) {
			decision.PartKeys = append(decision.PartKeys, bytes.Clone(key))
		}
		snapshot.decisions = append(snapshot.decisions, decision)
	}
	return snapshot
}
