package client

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// WriteOption modifies a Put, Delete or Increment.
type WriteOption func(*writeSettings)

type writeSettings struct {
	*cutlinev1.Operation
	expirySettings
}

// applyWriteOptions sets the fields of operation, and returns it with the remaining settings.
func applyWriteOptions(operation *cutlinev1.Operation, options []WriteOption) *writeSettings {
	settings := &writeSettings{Operation: operation}
	for _, option := range options {
		option(settings)
	}
	return settings
}

// IfRevision makes the write fail with ErrConditionFailed unless the key has
// revision. A revision of 0 is the same as IfAbsent.
func IfRevision(revision int64) WriteOption {
	return func(settings *writeSettings) { settings.IfRevision = &revision }
}

// IfAbsent makes the write fail with ErrConditionFailed if the key exists.
func IfAbsent() WriteOption { return IfRevision(0) }

// AfterRevision gives the write a revision above revision.
func AfterRevision(revision int64) WriteOption {
	return func(settings *writeSettings) { settings.AfterRevision = max(settings.AfterRevision, revision) }
}

// WithMin makes an Increment fail with ErrConditionFailed if its result is below bound.
func WithMin(bound int64) WriteOption {
	return func(settings *writeSettings) { settings.Min = &bound }
}

// WithMax makes an Increment fail with ErrConditionFailed if its result is above bound.
func WithMax(bound int64) WriteOption {
	return func(settings *writeSettings) { settings.Max = &bound }
}

// ReadOption modifies a Get, List, Scan, Digest, CountRows or Diff.
type ReadOption func(*readSettings)

type readSettings struct {
	snapshot             *cutlinev1.Snapshot
	replica              string
	skipsPin             bool
	isLarge              bool
	usesCurrentDeadlines bool
	includesLeases       bool
	estimatesOutage      bool
	bounds               readBounds
	rangeOptions
}

// AtSnapshot makes a Get read from snapshot.
func AtSnapshot(snapshot Snapshot) ReadOption {
	return func(settings *readSettings) { settings.snapshot = snapshot.buildMessage() }
}

// FromReplica makes the replica on the node with name answer the read.
func FromReplica(name string) ReadOption {
	return func(settings *readSettings) { settings.replica = name }
}

// ExpectManyRows makes a Scan or a Digest at a cut or a time go to the nodes with the replicas from its
// first row on, which costs a round trip. By default it does so once it has proved to be large.
func ExpectManyRows() ReadOption {
	return func(settings *readSettings) { settings.isLarge = true }
}

// WithCurrentDeadlines makes a Scan add the outages and clock steps since the write to each Row.ExpiresAt, as a
// current read does. Two scans of one snapshot may then differ in that field.
func WithCurrentDeadlines() ReadOption {
	return func(settings *readSettings) { settings.usesCurrentDeadlines = true }
}

// WithEstimatedOutage lets a Scan WithCurrentDeadlines read a cell that has no majority, or that its node does not reach.
// The deadlines then include the time since the last entry of the answering replica, which may be too much.
func WithEstimatedOutage() ReadOption {
	return func(settings *readSettings) { settings.estimatesOutage = true }
}

// WithLeaseDefinitions sets ScanRequest.includes_leases in a Scan WithCurrentDeadlines, for package bulk.
func WithLeaseDefinitions() ReadOption {
	return func(settings *readSettings) { settings.includesLeases = true }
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
