package client

import cutlinev1 "github.com/muralto/cutline/api/cutline/v1"

// Range is the interval of keys [Start, End), in bytewise order. An empty End is
// unbounded, so the zero Range holds every key.
type Range struct {
	Start, End string
}

// Prefix returns the range of the keys that start with prefix.
func Prefix(prefix string) Range {
	for length := len(prefix); length > 0; length-- {
		if last := prefix[length-1]; last != 0xff {
			return Range{Start: prefix, End: prefix[:length-1] + string([]byte{last + 1})}
		}
	}
	return Range{Start: prefix}
}

// Between returns the range [start, end). An empty end is unbounded.
func Between(start, end string) Range { return Range{Start: start, End: end} }

// Contains reports whether key lies in r.
func (r Range) Contains(key string) bool { return key >= r.Start && (r.End == "" || key < r.End) }

func (r Range) buildMessage() *cutlinev1.KeyRange {
	return &cutlinev1.KeyRange{Start: []byte(r.Start), End: []byte(r.End)}
}

// WriteOption modifies a Put, Delete or Increment.
type WriteOption func(*cutlinev1.Operation)

// IfRevision makes the write fail with ErrConditionFailed unless the key has
// revision. A revision of 0 is the same as IfAbsent.
func IfRevision(revision int64) WriteOption {
	return func(operation *cutlinev1.Operation) { operation.IfRevision = &revision }
}

// IfAbsent makes the write fail with ErrConditionFailed if the key exists.
func IfAbsent() WriteOption { return IfRevision(0) }

// AfterRevision gives the write a revision above revision.
func AfterRevision(revision int64) WriteOption {
	return func(operation *cutlinev1.Operation) { operation.AfterRevision = revision }
}

// WithMin makes an Increment fail with ErrConditionFailed if its result is below bound.
func WithMin(bound int64) WriteOption {
	return func(operation *cutlinev1.Operation) { operation.Min = &bound }
}

// WithMax makes an Increment fail with ErrConditionFailed if its result is above bound.
func WithMax(bound int64) WriteOption {
	return func(operation *cutlinev1.Operation) { operation.Max = &bound }
}

// ReadOption modifies a Get, Scan or Digest.
type ReadOption func(*readSettings)

type readSettings struct {
	snapshot *cutlinev1.Snapshot
	replica  string
	skipsPin bool
}

// AtSnapshot makes a Get read from snapshot.
func AtSnapshot(snapshot Snapshot) ReadOption {
	return func(settings *readSettings) { settings.snapshot = snapshot.buildMessage() }
}

// FromReplica makes the replica on the node with name answer the read.
func FromReplica(name string) ReadOption {
	return func(settings *readSettings) { settings.replica = name }
}

func collectReadOptions(options []ReadOption) readSettings {
	if len(options) == 0 {
		return readSettings{} // Avoids the allocation of settings.
	}
	var settings readSettings
	for _, option := range options {
		option(&settings)
	}
	return settings
}
