package checker

import "strconv"

// register is the sequential specification of one key. Its methods return the next
// state, and whether the response is possible in this one.
type register struct {
	isPresent bool
	value     ByteString
	version   uint64
	// revision and createRevision are 0 after a write with an unknown outcome, until
	// a response reveals them.
	revision       int64
	createRevision int64
	// floor is exceeded by the next write, and by revision while that is unknown.
	floor int64
	// ceiling, unless 0, is the highest value of revision while that is unknown.
	ceiling int64
	// absentFrom is the lowest revision that the delete of an absent key can have.
	absentFrom int64
}

// applyRead applies a read that returned row, or nil, at position.
func (r register) applyRead(row *Row, position int64) (register, bool) {
	if row == nil {
		return r.raiseFloor(position), !r.isPresent && (position < 0 || position >= r.absentFrom)
	}
	r, isPossible := r.bindRevision(row.Revision)
	if r.createRevision == 0 && row.CreateRevision < row.Revision {
		r.createRevision = row.CreateRevision
	}
	return r.raiseFloor(position), isPossible && r.value == row.Value && r.version == row.Version &&
		r.createRevision == row.CreateRevision && (position < 0 || row.Revision <= position)
}

// applyWrite applies a write that was answered. If its outcome is unknown, it
// applies the case in which the write takes effect.
func (r register) applyWrite(write *Operation) (register, bool) {
	switch write.Outcome {
	case OutcomeNotFound:
		return r.raiseFloor(write.Revision), write.Kind == KindDelete && !r.isPresent
	case OutcomeConditionFailed:
		return r.raiseFloor(write.Revision), r.canFailCondition(write)
	}
	isPossible := !write.isExpiry || r.value == write.Value
	if write.IfRevision != nil && *write.IfRevision == 0 {
		isPossible = !r.isPresent
	} else if write.IfRevision != nil {
		r, isPossible = r.bindRevision(*write.IfRevision)
	}
	var revision int64
	if write.Outcome == OutcomeOK {
		revision = write.Revision
		isPossible = isPossible && revision > r.floor
	}
	r.floor = max(r.floor, write.effectInterval.After)
	r.ceiling = write.effectInterval.Through
	isPossible = isPossible && (r.ceiling == 0 || r.floor < r.ceiling)
	switch write.Kind {
	case KindDelete:
		return register{floor: max(r.floor, revision), absentFrom: max(r.floor+1, revision)}, isPossible && r.isPresent
	case KindIncrement:
		sum, isInBounds := r.addDelta(write)
		isPossible = isPossible && isInBounds && (write.Outcome == OutcomeUnknown || sum == write.Counter)
		return r.storeValue(ByteString(strconv.FormatInt(sum, 10)), revision), isPossible
	default:
		return r.storeValue(write.Value, revision), isPossible
	}
}

func (r register) canFailCondition(write *Operation) bool {
	if write.Kind == KindIncrement {
		if _, isInBounds := r.addDelta(write); !isInBounds {
			return true
		}
	}
	return write.IfRevision != nil && (r.revision != *write.IfRevision || r.isRevisionUnknown())
}

// addDelta returns the result of increment, and whether it is within its bounds.
func (r register) addDelta(increment *Operation) (int64, bool) {
	var counter int64
	if r.isPresent {
		var err error
		if counter, err = strconv.ParseInt(string(r.value), 10, 64); err != nil {
			return 0, false
		}
	}
	sum := counter + increment.Delta
	return sum, (sum < counter) == (increment.Delta < 0) &&
		(increment.Min == nil || sum >= *increment.Min) && (increment.Max == nil || sum <= *increment.Max)
}

func (r register) storeValue(value ByteString, revision int64) register {
	if !r.isPresent {
		r.createRevision, r.absentFrom = revision, 0
	}
	r.isPresent, r.value, r.revision, r.floor = true, value, revision, max(r.floor, revision)
	r.version++
	return r
}

// bindRevision requires that the key is present at revision.
func (r register) bindRevision(revision int64) (register, bool) {
	if r.isRevisionUnknown() && revision > r.floor && (r.ceiling == 0 || revision <= r.ceiling) {
		r.revision, r.floor = revision, revision
		if r.version == 1 {
			r.createRevision = revision
		}
	}
	return r, r.isPresent && r.revision == revision && revision != 0
}

func (r register) raiseFloor(position int64) register {
	if !r.isRevisionUnknown() {
		r.floor = max(r.floor, position)
	}
	return r
}

func (r register) isRevisionUnknown() bool { return r.isPresent && r.revision == 0 }
