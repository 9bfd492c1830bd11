package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

// FinalClient is the name of the client of the final reads.
const FinalClient = "final"

const (
	finalRetryInterval = 250 * time.Millisecond
	cleanupTimeout     = 30 * time.Second
	// The final reads cover this many cells at a time, or a tenth of the cells if that is more.
	finalConcurrency = 16
)

// Finish stops the workload and waits for the cluster to recover. It then lists all
// keys of the run, scans them on every replica, and deletes the run's pins and rules. If that
// does not succeed within Config.RecoveryTimeout, the history has a failure.
func (r *Recorder) Finish(ctx context.Context) *checker.History {
	r.stopWorkload()
	r.workers.Wait()
	ctx, cancel := context.WithTimeout(ctx, r.config.RecoveryTimeout)
	defer cancel()
	endpoints := slices.Clone(r.config.Endpoints)
	for _, region := range slices.Sorted(maps.Keys(r.endpointsByRegion)) {
		endpoints = append(endpoints, r.listEndpoints(region)...)
	}
	finalClient, err := r.newClient(endpoints, cutlinev1.DefaultTimeout)
	if err != nil {
		r.addFailure(err)
		return &r.history
	}
	defer finalClient.Close() //nolint:errcheck // no request is in flight
	w := &worker{Recorder: r, name: FinalClient, client: finalClient}
	// Through one node, the reads of each replica would connect it to the whole cluster.
	byRegion := map[string]*worker{}
	for region, regional := range r.endpointsByRegion {
		regionalClient, err := r.newClient(slices.Concat(regional, endpoints), cutlinev1.DefaultTimeout)
		if err != nil {
			r.addFailure(err)
			return &r.history
		}
		defer regionalClient.Close() //nolint:errcheck // no request is in flight
		byRegion[region] = &worker{Recorder: r, name: FinalClient, client: regionalClient}
	}

	isDone := make([]bool, len(r.cells))
	for err = w.readFinalState(ctx, byRegion, isDone); err != nil; {
		sleepWithContext(ctx, finalRetryInterval)
		if ctx.Err() != nil {
			r.addFailure(fmt.Errorf("the cluster did not recover within %v: %w", r.config.RecoveryTimeout, err))
			break
		}
		// An attempt that the timeout interrupts does not show the cause.
		if latestErr := w.readFinalState(ctx, byRegion, isDone); latestErr == nil || ctx.Err() == nil {
			err = latestErr
		}
	}
	w.readFinalLeaseRows(ctx)
	w.deletePinsAndRules(ctx)
	return &r.history
}

// deletePinsAndRules ignores the end of ctx. A cluster that has not recovered in time may lack the space that the
// pins keep.
func (w *worker) deletePinsAndRules(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	for _, name := range slices.Clone(w.pins.undeletedNames) {
		w.deletePin(ctx, name) // pinTTL removes it if this fails
	}
	for _, prefix := range slices.Clone(w.windows.undeletedPrefixes) {
		w.deleteWindowRule(ctx, prefix) // A rule that remains keeps only keys of the run, and the cut log.
	}
	w.deleteRules(ctx)
	w.deleteMoveRules(ctx)
}

// CheckRecovered returns an error unless the root and every cell have a leader, all
// their replicas are on live nodes, and no cell has a replica that is catching up or must move.
func CheckRecovered(status *cutlinev1.Status) error {
	isLive := map[string]bool{}
	for _, node := range status.Nodes {
		isLive[node.Name] = isLive[node.Name] || node.Live
	}
	downNodes := slices.DeleteFunc(slices.Sorted(maps.Keys(isLive)), func(name string) bool { return isLive[name] })
	isHealthy := func(leader string, replicas []string) bool {
		return isLive[leader] && !slices.ContainsFunc(replicas, func(name string) bool { return !isLive[name] })
	}
	for _, cell := range status.Cells {
		if !isHealthy(cell.Leader, cell.Replicas) || cell.State != cutlinev1.CellState_CELL_STATE_HEALTHY {
			return fmt.Errorf("cell %d has state %v, leader %q, replicas %v and learners %v; the nodes %v are down",
				cell.Id, cell.State, cell.Leader, cell.Replicas, cell.Learners, downNodes)
		}
	}
	if root := status.Root; !isHealthy(root.GetLeader(), root.GetReplicas()) {
		return fmt.Errorf("the root has leader %q and replicas %v; the nodes %v are down",
			root.GetLeader(), root.GetReplicas(), downNodes)
	}
	return nil
}

// readFinalState makes one attempt for each cell that isDone does not mark yet. The
// listing comes first, because lost writes can be found without full recovery.
func (w *worker) readFinalState(ctx context.Context, byRegion map[string]*worker, isDone []bool) error {
	listErr := w.runForCells(func(_ int, cell *cellKeys) error { return w.listCell(ctx, cell) })
	attemptCtx, cancel := context.WithTimeout(ctx, cutlinev1.DefaultTimeout)
	defer cancel()
	cut := w.getLatestCut(attemptCtx)
	status, err := w.client.GetStatus(attemptCtx)
	if err = errors.Join(listErr, err); err != nil {
		return err
	}
	if err := CheckRecovered(status); err != nil {
		return err
	}
	if cut.Outcome != checker.OutcomeOK || cut.Watermark < w.highestRevision {
		return fmt.Errorf("the latest cut (outcome %s) has watermark %d, below the last write at %d", cut.Outcome, cut.Watermark, w.highestRevision)
	}
	return w.runForCells(func(index int, cell *cellKeys) error {
		if isDone[index] {
			return nil
		}
		err := cmp.Or(byRegion[cell.region], w).scanCells(ctx, cell, cut, status)
		isDone[index] = err == nil
		return err
	})
}

func (r *Recorder) runForCells(run func(index int, cell *cellKeys) error) error {
	var group errgroup.Group
	group.SetLimit(max(finalConcurrency, len(r.cells)/10))
	for index, cell := range r.cells {
		group.Go(func() error { return run(index, cell) })
	}
	return group.Wait()
}

// listCell continues the linearizable listing of the keys in cell.
func (w *worker) listCell(ctx context.Context, cell *cellKeys) error {
	for keys := &cell.unlisted; keys.Start != keys.End; {
		if err := ctx.Err(); err != nil {
			return err
		}
		operation := w.executeRequest(&cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte(keys.Start), End: []byte(keys.End),
		}, requestTimeout)
		if operation.Outcome != checker.OutcomeOK {
			return fmt.Errorf("list %q: %s", cell.prefix, operation.Error)
		}
		keys.Start = string(operation.End)
	}
	return nil
}

// scanCells calls scanReplicas for each cell of status that has some of the keys in original.
func (w *worker) scanCells(ctx context.Context, original *cellKeys, cut *checker.CutObservation, status *cutlinev1.Status) error {
	keys := keyspace.NewPrefixRange([]byte(original.prefix))
	for _, cell := range status.Cells {
		if part := keys.Intersect(keyspace.Range{Start: cell.Start, End: cell.End}); !part.IsEmpty() {
			if err := w.scanReplicas(ctx, client.Between(string(part.Start), string(part.End)), cut, cell.Replicas); err != nil {
				return err
			}
		}
	}
	return nil
}

// scanReplicas scans keys on each replica: at cut, as of its watermark, and at the oldest pin of all keys
// that is not in a lost interval. checker.Verify requires a reported interval for each pin that fails with one.
func (w *worker) scanReplicas(ctx context.Context, keys client.Range, cut *checker.CutObservation, replicas []string) error {
	if len(replicas) == 0 {
		return fmt.Errorf("the status names no replica for %q", keys.Start)
	}
	scanTarget := func(target snapshotTarget) (isLost bool, err error) {
		return scanOnReplicas(replicas, func(replica string) *checker.SnapshotRead {
			return w.scanSnapshot(ctx, target, keys, replica, 0)
		})
	}
	for _, target := range []snapshotTarget{{cut: cut.Number}, {asOf: cut.Watermark}} {
		if _, err := scanTarget(target); err != nil {
			return err
		}
	}
	for _, pin := range w.pins.live {
		if !pin.target.isLimited && pin.record.LiveUntil > w.getTimestamp() {
			if isLost, err := scanTarget(pin.target); !isLost {
				return err
			}
		}
	}
	return nil
}

// scanOnReplicas fails unless scan succeeds on each of replicas. isLost is set if all of them report a lost interval.
func scanOnReplicas(replicas []string, scan func(replica string) *checker.SnapshotRead) (isLost bool, err error) {
	isLost = true
	for _, replica := range replicas {
		read := scan(replica)
		isLost = isLost && read.IsInLostInterval()
		if read.Outcome != checker.OutcomeOK {
			err = errors.Join(err, fmt.Errorf("scan [%q, %q) at cut %d, time %d or pin %q on replica %s: %s",
				read.Start, read.End, read.Cut, read.AsOf, read.Pin, replica, read.Error))
		}
		if err != nil && !isLost {
			break
		}
	}
	return isLost, err
}
