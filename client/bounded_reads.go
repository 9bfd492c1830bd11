package client

import (
	"context"
	"math"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

type readBounds struct {
	hasMaxStaleness                bool
	maxStaleness                   time.Duration
	minRevision                    int64
	reportedRevision, pageRevision *int64
	// highestRevision is that of the results so far, or 0.
	highestRevision int64
}

// MaxStaleness lets a replica or a mirror in the region of the node answer a Get or a List without a quorum. The result
// includes every write that was acknowledged at least bound before the call, and every write that was acknowledged to
// this Client. If no such replica can prove that, the read is linearizable. bound must be at least 1 ms.
//
// Successive results may go back in time within the bound. ReportRevision and MinRevision prevent that.
func MaxStaleness(bound time.Duration) ReadOption {
	return func(settings *readSettings) {
		settings.bounds.hasMaxStaleness = true
		settings.bounds.maxStaleness = bound
	}
}

// MinRevision is like MaxStaleness, for a result that includes every write through revision. Without MaxStaleness, that
// result can have any age. A revision of 0 has no effect.
func MinRevision(revision int64) ReadOption {
	return func(settings *readSettings) { settings.bounds.minRevision = revision }
}

// ReportRevision makes a Get or a List store in revision a revision through which its result includes every write. A
// Get also does so for an absent key. A List stores the highest revision of its pages so far, before it yields each.
// That is the minimum for a later read that must not go back in time.
// A List requires one of the two bounds with it.
func ReportRevision(revision *int64) ReadOption {
	return func(settings *readSettings) { settings.bounds.reportedRevision = revision }
}

// ReportPageRevision is ReportRevision for the revision of each page alone. A watch that must miss no write after a List
// starts at the lowest of them.
func ReportPageRevision(revision *int64) ReadOption {
	return func(settings *readSettings) { settings.bounds.pageRevision = revision }
}

// applyBounds sets the bounds of operation, and fails if s has any other option.
func (s *readSettings) applyBounds(operation *cutlinev1.Operation) error {
	bounds := s.bounds
	switch {
	case *s != (readSettings{bounds: bounds, rangeOptions: s.rangeOptions}):
		return newInvalidError("a List, or a Get with bounds, takes only MaxStaleness, MinRevision and ReportRevision")
	case s.limit != 0:
		return newRangeOptionError()
	case bounds.hasMaxStaleness && bounds.maxStaleness < minStaleness:
		return newInvalidError("the bound of MaxStaleness is %v; it must be at least 1ms", bounds.maxStaleness)
	}
	operation.MaxStalenessMs = uint32(min(bounds.maxStaleness.Milliseconds(), math.MaxUint32))
	operation.MinRevision = bounds.minRevision
	isList := operation.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST
	if isList && (bounds.reportedRevision != nil || bounds.pageRevision != nil) && !operation.HasReadBounds() {
		return newInvalidError("ReportRevision requires MaxStaleness or a positive MinRevision in a List")
	}
	return nil
}

func (c *Client) getWithinBounds(ctx context.Context, key string, settings *readSettings) (Row, error) {
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: borrowBytes(key)}
	if err := settings.applyBounds(operation); err != nil {
		return Row{}, err
	}
	var row Row
	var absenceErr error
	err := c.awaitRead(ctx, operation, &settings.bounds, func(result *cutlinev1.Result) {
		row, absenceErr = convertOptionalRow(key, result.Row, result.Revision)
	})
	if err != nil {
		return Row{}, err
	}
	return row, absenceErr
}

// awaitRead is awaitOperation for a get, or a page of a list, with bounds.
func (c *Client) awaitRead(
	ctx context.Context, operation *cutlinev1.Operation, bounds *readBounds, readResult func(*cutlinev1.Result),
) error {
	var revision int64
	err := c.awaitOperation(ctx, operation, func(result *cutlinev1.Result) {
		revision = result.Revision
		readResult(result)
	})
	if err == nil {
		bounds.reportRevision(revision)
	}
	return err
}

// reportRevision takes the revision through which a result is complete.
func (b *readBounds) reportRevision(revision int64) {
	b.highestRevision = max(b.highestRevision, revision)
	if b.reportedRevision != nil {
		*b.reportedRevision = b.highestRevision
	}
	if b.pageRevision != nil {
		*b.pageRevision = revision
	}
}
