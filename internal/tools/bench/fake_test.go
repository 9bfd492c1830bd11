package bench

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// fakeStore is a linearizable in-memory store that answers inline. Its scans
// read the current state.
type fakeStore struct {
	splitKeys [][]byte
	// pageRows, if above 0, ends the page of a list early.
	pageRows int
	// The hooks inject faults, and run under mutex. interceptOperation replaces an
	// operation if it returns a result.
	interceptOperation func(*cutlinev1.Operation) *cutlinev1.Result
	alterResult        func(*cutlinev1.Operation, *cutlinev1.Result)
	alterScan          func([]*cutlinev1.Row) []*cutlinev1.Row
	scanError          error
	// waitForCut may be nil.
	waitForCut func(ctx context.Context, region int) error

	mutex      sync.Mutex
	revision   int64
	rows       map[string]*cutlinev1.Row
	sortedKeys []string
	// groupCounts counts the connections of each region.
	groupCounts map[int]int
}

type fakeConnection struct {
	*fakeStore
	region int
}

func newFakeStore() *fakeStore {
	return &fakeStore{rows: map[string]*cutlinev1.Row{}, groupCounts: map[int]int{}}
}

func (s *fakeStore) Connect(region, _ int) (Connection, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.groupCounts[region]++
	return fakeConnection{s, region}, nil
}

func (s *fakeStore) ListSplitKeys() [][]byte { return s.splitKeys }

func (s *fakeStore) Close() error { return nil }

func (s *fakeStore) Submit(operation *cutlinev1.Operation, _ time.Duration, done func(*cutlinev1.Result)) {
	s.mutex.Lock()
	var result *cutlinev1.Result
	if failure := operation.Validate(); failure != nil {
		result = &cutlinev1.Result{Error: failure}
	} else if s.interceptOperation != nil {
		result = s.interceptOperation(operation)
	}
	if result == nil {
		result = s.executeOperation(operation)
	}
	if s.alterResult != nil {
		s.alterResult(operation, result)
	}
	s.mutex.Unlock()
	done(result)
}

func newFailure(code cutlinev1.ErrorCode) *cutlinev1.Result {
	return &cutlinev1.Result{Error: cutlinev1.Errorf(code, "fake %v", code)}
}

func (s *fakeStore) executeOperation(operation *cutlinev1.Operation) *cutlinev1.Result {
	key, value := string(operation.Key), bytes.Clone(operation.Value)
	row, result := s.rows[key], new(cutlinev1.Result)
	if operation.IfRevision != nil && *operation.IfRevision != row.GetRevision() {
		return newFailure(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED)
	}
	switch operation.Type {
	case cutlinev1.OperationType_OPERATION_TYPE_GET:
		return &cutlinev1.Result{Row: copyRow(row)}
	case cutlinev1.OperationType_OPERATION_TYPE_LIST:
		limit := int(operation.Limit)
		if s.pageRows > 0 {
			limit = min(limit, s.pageRows)
		}
		if result.Rows = s.listRows(keyspace.Range{Start: operation.Key, End: operation.End}, limit+1); len(result.Rows) > limit {
			result.Rows, result.NextKey = result.Rows[:limit], result.Rows[limit].Key
		}
		return result
	case cutlinev1.OperationType_OPERATION_TYPE_DELETE:
		if row == nil {
			return newFailure(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND)
		}
		index, _ := slices.BinarySearch(s.sortedKeys, key)
		s.sortedKeys = slices.Delete(s.sortedKeys, index, index+1)
		delete(s.rows, key)
		s.revision++
		return &cutlinev1.Result{Revision: s.revision}
	case cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		counter, _ := strconv.ParseInt(string(row.GetValue()), 10, 64)
		if result.Counter = counter + operation.Delta; result.Counter < *operation.Min || result.Counter > *operation.Max {
			return newFailure(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED)
		}
		value = strconv.AppendInt(nil, result.Counter, 10)
	}
	if index, isPresent := slices.BinarySearch(s.sortedKeys, key); !isPresent {
		s.sortedKeys = slices.Insert(s.sortedKeys, index, key)
	}
	s.revision++
	s.rows[key], result.Revision = &cutlinev1.Row{Key: []byte(key), Value: value, Revision: s.revision}, s.revision
	return result
}

func copyRow(row *cutlinev1.Row) *cutlinev1.Row {
	if row == nil {
		return nil
	}
	return &cutlinev1.Row{Key: slices.Clone(row.Key), Value: slices.Clone(row.Value), Revision: row.Revision}
}

func (s *fakeStore) listRows(keys keyspace.Range, limit int) (rows []*cutlinev1.Row) {
	first, _ := slices.BinarySearch(s.sortedKeys, string(keys.Start))
	for _, key := range s.sortedKeys[first:] {
		if len(rows) == limit || !keys.Contains([]byte(key)) {
			break
		}
		rows = append(rows, copyRow(s.rows[key]))
	}
	return rows
}

func (c fakeConnection) WaitForCut(ctx context.Context, _ []byte, _ int64) error {
	if c.waitForCut == nil {
		return nil
	}
	return c.waitForCut(ctx, c.region)
}

func (s *fakeStore) FindCutAfter(context.Context, time.Time, int64) (uint64, error) { return 1, nil }

func (s *fakeStore) FindCutBefore(context.Context, time.Time) (uint64, error) { return 2, nil }

func (s *fakeStore) KeepCut(keyspace.Range, uint64) func() { return func() {} }

// DivideCut gives each part one cell, and the last part all others.
func (s *fakeStore) DivideCut(_ context.Context, keys keyspace.Range, _ uint64, count int) ([]keyspace.Range, error) {
	parts := splitRange(keys, s.splitKeys)
	parts = parts[:min(count, len(parts))]
	parts[len(parts)-1].End = keys.End
	return parts, nil
}

func (s *fakeStore) Scan(_ context.Context, keys keyspace.Range, _ uint64, visit func(key, value []byte)) error {
	s.mutex.Lock()
	rows := s.listRows(keys, -1)
	if s.alterScan != nil && len(rows) > 1 {
		rows = s.alterScan(rows)
	}
	s.mutex.Unlock()
	for _, row := range rows {
		visit(row.Key, row.Value)
	}
	return s.scanError
}

// delayedStore answers each operation after a delay.
type delayedStore struct {
	*fakeStore
	getDelay func(*cutlinev1.Operation) time.Duration
}

type delayedConnection struct {
	fakeConnection
	getDelay func(*cutlinev1.Operation) time.Duration
}

func (s delayedStore) Connect(region, _ int) (Connection, error) {
	return delayedConnection{fakeConnection{s.fakeStore, region}, s.getDelay}, nil
}

// Submit applies the operation halfway through its delay.
func (c delayedConnection) Submit(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result)) {
	half := c.getDelay(operation) / 2
	time.AfterFunc(half, func() {
		c.fakeStore.Submit(operation, timeout, func(result *cutlinev1.Result) { time.AfterFunc(half, func() { done(result) }) })
	})
}
