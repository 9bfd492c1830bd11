package recorder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
)

// maxLeaseCellCount bounds the cells that hold keys of leases, and so the final reads of those.
const maxLeaseCellCount = 12

// leaseStore implements checker.LeaseStore.
type leaseStore struct {
	*worker
	// workloadContext ends the workload. It does not interrupt requests.
	workloadContext context.Context
}

func (s leaseStore) GetTimestamp() checker.Timestamp { return s.getTimestamp() }

func (s leaseStore) Sleep(duration time.Duration) bool {
	sleepWithContext(s.workloadContext, duration)
	return s.workloadContext.Err() == nil
}

func (s leaseStore) GrantLease(ttl time.Duration) (int64, error) {
	granted, err := s.client.GrantLease(context.Background(), ttl)
	return int64(granted.ID), err
}

func (s leaseStore) RenewLease(id int64) error {
	_, err := s.client.RenewLease(context.Background(), client.LeaseID(id))
	return err
}

func (s leaseStore) RevokeLease(id int64) error {
	_, err := s.client.RevokeLease(context.Background(), client.LeaseID(id))
	return err
}

func (s leaseStore) PutKey(request *cutlinev1.PutRequest) (int64, error) {
	var options []client.WriteOption
	if request.TtlMs != 0 {
		options = append(options, client.WithTTL(time.Duration(request.TtlMs)*time.Millisecond))
	} else {
		options = append(options, client.WithLease(client.LeaseID(request.Lease)))
	}
	if request.IfRevision != nil {
		options = append(options, client.IfRevision(*request.IfRevision))
	}
	return s.client.Put(context.Background(), string(request.Key), request.Value, options...)
}

func (s leaseStore) PutFencedKey(request *cutlinev1.PutRequest, lock string, lockRevision int64) (int64, error) {
	token := client.FencingToken{Lease: client.LeaseID(request.FenceLease), Revision: lockRevision, Key: lock}
	return s.client.Put(context.Background(), string(request.Key), request.Value, client.WithFence(token))
}

func (s leaseStore) GetRevision(key string) (int64, error) {
	row, err := s.client.Get(context.Background(), key)
	if errors.Is(err, client.ErrNotFound) {
		return 0, nil
	}
	return row.Revision, err
}

func (s leaseStore) GetKey(key string) error {
	_, err := s.client.Get(context.Background(), key)
	return err
}

// listLeasePrefixes returns the prefixes of cells that are evenly spaced among all.
func (r *Recorder) listLeasePrefixes() (prefixes []string) {
	for cells := range slices.Chunk(r.cells, (len(r.cells)+maxLeaseCellCount-1)/maxLeaseCellCount) {
		prefixes = append(prefixes, cells[0].prefix)
	}
	return prefixes
}

func (w *worker) runLeaseStep(ctx context.Context) checker.Outcome {
	workload := checker.LeaseWorkload{Store: leaseStore{w, ctx}, Random: w.random, Prefixes: w.listLeasePrefixes()}
	runTrace := workload.RunTrace
	if w.random.IntN(3) == 0 {
		runTrace = workload.RunContendedTrace
	}
	isCreated := runTrace()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.highestRevision = max(w.highestRevision, workload.RecordTrace(&w.history))
	if !isCreated {
		return checker.OutcomeRefused
	}
	return checker.OutcomeOK
}

// readFinalLeaseRows waits until the keys of all leases have expired, or ctx ends.
func (w *worker) readFinalLeaseRows(ctx context.Context) {
	for ; ctx.Err() == nil; sleepWithContext(ctx, finalRetryInterval) {
		if rows, err := w.listLeaseRows(ctx); err == nil && w.history.Leases.SetFinalRows(rows) {
			return
		}
	}
}

func (w *worker) listLeaseRows(ctx context.Context) (rows []checker.Row, _ error) {
	for _, prefix := range w.listLeasePrefixes() {
		for row, err := range w.client.List(ctx, client.Prefix(prefix+checker.LeaseKeyMarker), 0) {
			if err != nil {
				return nil, fmt.Errorf("list the keys of leases: %w", err)
			}
			rows = append(rows, convertRow(row))
		}
	}
	return rows, nil
}
