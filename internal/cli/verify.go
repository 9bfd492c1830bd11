package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// verifyConcurrency is the number of digests that are computed at once in each region.
const verifyConcurrency = 24

// maxVerifyAttemptCount is how often a range is read while its replicas keep moving.
const maxVerifyAttemptCount = 8

func newVerifyCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the digests of all replicas in a snapshot, by default the latest cut",
		Args:  cobra.ExactArgs(0),
	}
	selected := addSnapshotFlags(command)
	addAsReportedFlag(command, &selected.asReported)
	prefix := command.Flags().String("prefix", "", "compare only the keys with `PREFIX`; a pin also limits them to its own")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
		snapshot, pinnedKeys, err := resolveSnapshot(ctx, store, selected, *prefix)
		if err != nil {
			return err
		}
		keys := apimodel.ConvertRange(&cutlinev1.KeyRange{Prefix: []byte(*prefix), Start: []byte(pinnedKeys.Start), End: []byte(pinnedKeys.End)})
		if keys.IsEmpty() {
			return newUsageError("pin %q keeps no key with prefix %q (see `cutline pin list`)", selected.pinName, *prefix)
		}
		if selected.pinName == "" {
			// The snapshot could expire before the digest of a later cell begins.
			defer store.KeepSnapshot(client.Prefix(*prefix), snapshot, time.Second)()
		}
		cells, results, err := fetchAllDigests(ctx, store, keys, selected.selectView(snapshot), options.timeout)
		if err != nil {
			return err
		}
		return options.reportDigests(cells, results, snapshot)
	})
	return command
}

// resolveSnapshot returns the cut or the time that selected stands for now, and the keys that
// it is limited to.
func resolveSnapshot(
	ctx context.Context, store *client.Client, selected *snapshotFlags, prefix string,
) (client.Snapshot, client.Range, error) {
	switch {
	case !selected.isSet:
		latest, err := store.ResolveSnapshot(ctx, client.Prefix(prefix), client.LatestCut())
		return latest, client.Range{}, err
	case selected.pinName != "":
		pin, err := store.GetPin(ctx, selected.pinName)
		return pin.Snapshot, pin.Keys, err
	case selected.snapshot.GetCut() != 0:
		// A cut that does not exist must not be reported as unreachable replicas.
		_, err := store.GetCut(ctx, selected.snapshot.GetCut())
		return selected.snapshot, client.Range{}, err
	default:
		return selected.snapshot, client.Range{}, nil
	}
}

// clipCells narrows cells to keys, and removes those outside.
func clipCells(cells []*cutlinev1.CellStatus, keys keyspace.Range) []*cutlinev1.CellStatus {
	return slices.DeleteFunc(cells, func(cell *cutlinev1.CellStatus) bool {
		part := keys.Intersect(keyspace.Range{Start: cell.Start, End: cell.End})
		cell.Start, cell.End = part.Start, part.End
		return part.IsEmpty()
	})
}

// replicaDigest is the digest of one replica, or the reason that it has none.
type replicaDigest struct {
	node   string
	digest client.Digest
	err    error
}

// isUnlisted reports whether the directory of the receiving node lacked the replica.
func (d replicaDigest) isUnlisted() bool {
	return cutlinev1.FindError(d.err).GetReason() == cutlinev1.ErrorReason_ERROR_REASON_NO_SUCH_REPLICA
}

// fetchAllDigests is fetchDigests for the cells of keys. A cell with a failed replica is read
// again if it has moved or split meanwhile. The status shows a move before the directory does, so
// an unlisted replica is also read again, after delays whose sum is below timeout.
func fetchAllDigests(
	ctx context.Context, store *client.Client, keys keyspace.Range, snapshot client.Snapshot, timeout time.Duration,
) (cells []*cutlinev1.CellStatus, results [][]replicaDigest, err error) {
	status, err := store.GetStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	status.Cells = clipCells(status.Cells, keys)
	for attempt := 1; len(status.Cells) > 0; attempt++ {
		read := status.Cells
		digests, err := fetchDigests(ctx, store, status, snapshot)
		if err != nil {
			return nil, nil, err
		}
		hasFailed := func(results []replicaDigest) bool {
			return slices.ContainsFunc(results, func(result replicaDigest) bool { return result.err != nil })
		}
		hasUnlistedReplica := func(results []replicaDigest) bool {
			return slices.ContainsFunc(results, replicaDigest.isUnlisted)
		}
		var current, repeated []*cutlinev1.CellStatus
		if attempt < maxVerifyAttemptCount && slices.ContainsFunc(digests, hasFailed) {
			if slices.ContainsFunc(digests, hasUnlistedReplica) {
				select {
				case <-time.After(timeout >> (maxVerifyAttemptCount - attempt)):
				case <-ctx.Done():
				}
			}
			if status, err = store.GetStatus(ctx); err != nil {
				return nil, nil, err
			}
			current = status.Cells
		}
		for index, cell := range read {
			if hasFailed(digests[index]) {
				owners := clipCells(convertAll(current, (*cutlinev1.CellStatus).CloneVT), keyspace.Range{Start: cell.Start, End: cell.End})
				hasChanged := len(owners) > 1 || len(owners) == 1 && !slices.Equal(owners[0].Replicas, cell.Replicas)
				if hasChanged || len(owners) == 1 && hasUnlistedReplica(digests[index]) {
					repeated = append(repeated, owners...)
					continue
				}
			}
			for _, result := range digests[index] {
				if errors.Is(result.err, client.ErrInvalid) && !result.isUnlisted() {
					return nil, nil, result.err
				}
			}
			cells, results = append(cells, cell), append(results, digests[index])
		}
		status.Cells = repeated
	}
	return cells, results, nil
}

// fetchDigests returns the digests of the replicas of each cell in status. It fails
// if the snapshot is unreadable, but not if a replica is.
func fetchDigests(ctx context.Context, store *client.Client, status *cutlinev1.Status, snapshot client.Snapshot) ([][]replicaDigest, error) {
	isLive := map[string]bool{}
	for _, node := range status.Nodes {
		isLive[node.Name] = node.Live
	}
	// A node that is not live costs one timeout, not one for each of its replicas.
	var nodeErrors sync.Map
	group, ctx := errgroup.WithContext(ctx)
	slotsByRegion := map[string]chan struct{}{}
	results := make([][]replicaDigest, len(status.Cells))
	for cellIndex, cell := range status.Cells {
		results[cellIndex] = convertAll(cell.Replicas, func(node string) replicaDigest { return replicaDigest{node: node} })
		if slotsByRegion[cell.Region] == nil {
			slotsByRegion[cell.Region] = make(chan struct{}, verifyConcurrency)
		}
		slots := slotsByRegion[cell.Region]
		for replicaIndex := range cell.Replicas {
			result := &results[cellIndex][replicaIndex]
			group.Go(func() error {
				slots <- struct{}{}
				defer func() { <-slots }()
				if err, hasFailed := nodeErrors.Load(result.node); hasFailed {
					result.err = err.(error)
					return nil
				}
				result.digest, result.err = store.Digest(ctx, getCellRange(cell), snapshot,
					client.FromReplica(result.node), client.ExpectManyRows())
				if ctx.Err() != nil || errors.Is(result.err, client.ErrExpired) {
					return result.err
				}
				if result.err != nil && !isLive[result.node] {
					nodeErrors.Store(result.node, result.err)
				}
				return nil
			})
		}
	}
	return results, group.Wait()
}

// reportDigests prints each problem to standard error, then the summary. It returns
// an error if there was a problem.
func (o *globalOptions) reportDigests(cells []*cutlinev1.CellStatus, results [][]replicaDigest, snapshot client.Snapshot) error {
	var mismatchCount, unreachableCount int
	var rowCount uint64
	for index, cell := range cells {
		printProblem := func(node, problem string) {
			fmt.Fprintf(o.stderr, "cell %d %s on %s: %s\n", cell.Id, formatRange(getCellRange(cell)), formatText(node), escapeMessage(problem))
		}
		for _, node := range cell.RetiredReplicas {
			unreachableCount++
			printProblem(node, "the replica is on a retired disk, and has not been replaced yet")
		}
		var answered []replicaDigest
		for _, result := range results[index] {
			if result.err != nil {
				unreachableCount++
				printProblem(result.node, result.err.Error())
			} else {
				answered = append(answered, result)
			}
		}
		if len(answered) == 0 {
			continue
		}
		rowCount += answered[0].digest.RowCount
		if slices.ContainsFunc(answered, func(result replicaDigest) bool { return result.digest != answered[0].digest }) {
			mismatchCount++
			for _, result := range answered {
				printProblem(result.node, fmt.Sprintf("mismatch: digest %x of %d rows", result.digest.Hash, result.digest.RowCount))
			}
		}
	}
	err := o.printResult(
		object{
			describeSnapshot(snapshot), {"range_count", len(cells)}, {"row_count", rowCount},
			{"mismatch_count", mismatchCount}, {"unreachable_count", unreachableCount},
		},
		fmt.Sprintf("%v: %d ranges, %d rows, %d mismatches, %d unreachable replicas",
			snapshot, len(cells), rowCount, mismatchCount, unreachableCount))
	if err == nil && mismatchCount+unreachableCount > 0 {
		return fmt.Errorf("verification failed: %d ranges differ between replicas, and %d replicas did not answer", mismatchCount, unreachableCount)
	}
	return err
}
