package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/checker/recorder"
)

const (
	checkProgressInterval = 10 * time.Second
	// maxAccountCount lets one transaction read all accounts.
	maxAccountCount = 16
)

type checkOptions struct {
	*globalOptions
	config         recorder.Config
	duration       time.Duration
	maxRecordCount int
	minimumCount   int
	historyFile    string
	verifyFile     string
}

func newCheckCommand(global *globalOptions) *cobra.Command {
	options := &checkOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "check",
		Short: "Record what clients observe, and verify it against the guarantees",
		Long: `Runs clients on the nodes of every region while you inject faults. After --duration it
waits for the cluster to recover, reads everything back from every replica, and verifies
the history. A violation or an inconclusive result makes it exit 1.

It writes new keys that contain "check-" to every cell, and leaves them there. The cells
that its splits and moves add remain too; --splits 0 --moves 0 adds none of those. The first
lease of each region may add one rule and two cells. For its transfers it declares a prefix that
ends with "check-" as --cross-cell in up to --accounts cells. Those rules cannot be deleted.`,
		Example: "  cutline check --duration 10m --history-file history.jsonl\n  cutline check --verify history.jsonl",
		Args:    cobra.ExactArgs(0),
		RunE:    func(command *cobra.Command, _ []string) error { return options.runCheck(command.Context()) },
	}
	flags := command.Flags()
	flags.DurationVar(&options.duration, "duration", 30*time.Second, "how long the clients run")
	flags.IntVar(&options.config.ClientCount, "clients", recorder.DefaultClientCount, "clients that use single keys; a quarter as many read snapshots")
	flags.Uint64Var(&options.config.Seed, "seed", 1, "seed of the clients' choices")
	flags.DurationVar(&options.config.Retention, "retention", 0, "the cluster's retention window; if set, an early expiry is a violation")
	flags.DurationVar(&options.config.RecoveryTimeout, "recovery-timeout", recorder.DefaultRecoveryTimeout, "limit of the wait for recovery and of the final reads")
	flags.IntVar(&options.maxRecordCount, "max-records", 4_000_000, "pace the clients to record about this many requests and rows (750 bytes of memory each)")
	flags.IntVar(&options.config.SplitCount, "splits", 8, "cells to split during the run, among the keys in use")
	flags.IntVar(&options.config.MoveCount, "moves", 2, "times that keys of the run move to another region, if there is one")
	flags.IntVar(&options.config.AccountCount, "accounts", 3, "accounts, in as many cells, of each series of transfers; 0 disables them")
	flags.IntVar(&options.minimumCount, "min-count", 10, "successful requests of each type that a conclusive history needs")
	flags.StringVar(&options.historyFile, "history-file", "", "save the history in `FILE`")
	flags.StringVar(&options.verifyFile, "verify", "", "verify the history in `FILE` instead of recording one")
	for _, name := range []string{"duration", "clients", "seed", "retention", "recovery-timeout", "max-records", "splits", "moves", "accounts", "history-file"} {
		command.MarkFlagsMutuallyExclusive("verify", name)
	}
	return command
}

func (o *checkOptions) validateFlags() error {
	switch {
	case o.duration <= 0 || o.config.RecoveryTimeout <= 0:
		return newUsageError("--duration is %v and --recovery-timeout is %v; both must be positive", o.duration, o.config.RecoveryTimeout)
	case o.config.ClientCount <= 0 || o.maxRecordCount <= 0 || o.minimumCount <= 0:
		return newUsageError("--clients is %d, --max-records is %d and --min-count is %d; all must be positive",
			o.config.ClientCount, o.maxRecordCount, o.minimumCount)
	case o.config.SplitCount < 0 || o.config.MoveCount < 0:
		return newUsageError("--splits is %d and --moves is %d; they must not be negative", o.config.SplitCount, o.config.MoveCount)
	case o.config.AccountCount < 0 || o.config.AccountCount == 1 || o.config.AccountCount > maxAccountCount:
		return newUsageError("--accounts is %d; it must be 0, or 2 to %d", o.config.AccountCount, maxAccountCount)
	case o.config.Retention < 0:
		return newUsageError("--retention is %v; it must not be negative", o.config.Retention)
	}
	return nil
}

func (o *checkOptions) runCheck(ctx context.Context) error {
	if err := o.validateFlags(); err != nil {
		return err
	}
	getHistory := o.recordHistory
	if o.verifyFile != "" {
		getHistory = o.readHistory
	}
	history, err := getHistory(ctx)
	if history == nil {
		return err
	}
	fmt.Fprintf(o.stderr, "Verifying %d operations, %d snapshot reads and %d cuts.\n",
		len(history.Operations), len(history.SnapshotReads), len(history.Cuts))
	report := checker.Verify(history, checker.Options{MinimumCounts: o.buildMinimumCounts(history.HasTransfers)})
	err = errors.Join(err, o.printResult(struct {
		IsPassed bool `json:"passed"`
		*checker.Report
	}{report.IsPassed(), report}, escapeMessage(report.String())))
	if !report.IsPassed() {
		err = errors.Join(err, errors.New("the check failed"))
	}
	return err
}

func (o *checkOptions) buildMinimumCounts(hasTransfers bool) map[string]int {
	minimumCounts := recorder.NewMinimumCounts(o.minimumCount)
	if hasTransfers {
		checker.AddTransferMinimumCounts(minimumCounts, o.minimumCount)
	}
	return minimumCounts
}

func (o *checkOptions) readHistory(context.Context) (*checker.History, error) {
	file, err := os.Open(o.verifyFile)
	if err != nil {
		return nil, newUsageError("--verify: %v", err)
	}
	defer file.Close() //nolint:errcheck // read-only
	history, err := checker.DecodeHistory(file)
	if err != nil {
		return nil, newUsageError("%s: %v", o.verifyFile, err)
	}
	return history, nil
}

// recordHistory also returns the history if it could not be saved.
func (o *checkOptions) recordHistory(ctx context.Context) (history *checker.History, err error) {
	// A wrong endpoint fails after --timeout, and a wrong path before the run.
	store, err := o.newClient()
	if err != nil {
		return nil, err
	}
	_, err = store.GetStatus(ctx)
	if err = errors.Join(err, store.Close()); err != nil {
		return nil, err
	}
	if o.historyFile == "" {
		return o.runRecorder(ctx)
	}
	file, err := os.Create(o.historyFile)
	if err != nil {
		return nil, newUsageError("--history-file: %v", err)
	}
	if history, err = o.runRecorder(ctx); err == nil {
		err = history.Encode(file)
	}
	return history, errors.Join(err, file.Close())
}

// runRecorder ends the workload early when ctx ends, and still does the final reads.
func (o *checkOptions) runRecorder(ctx context.Context) (*checker.History, error) {
	o.config.Endpoints, o.config.ClusterID, o.config.TLS = o.endpoints, o.clusterID, o.tls
	o.config.RecordRate = max(1, int(float64(o.maxRecordCount)/o.duration.Seconds()))
	o.config.SplitInterval = o.duration / time.Duration(o.config.SplitCount+1)
	o.config.MoveInterval = o.duration / time.Duration(o.config.MoveCount+2)
	run, err := recorder.Start(ctx, o.config)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(o.stderr, "Recording for %v, with seed %d and keys that contain %s.\n", o.duration, o.config.Seed, run.GetTag())
	startTime := time.Now()
	workloadCtx, cancel := context.WithTimeout(ctx, o.duration)
	defer cancel()
	for workloadCtx.Err() == nil {
		select {
		case <-workloadCtx.Done():
		case <-time.After(checkProgressInterval):
			fmt.Fprintf(o.stderr, "%v: %d records\n", time.Since(startTime).Round(time.Second), run.GetRecordCount())
		}
	}
	run.WaitForCoverage(ctx, o.buildMinimumCounts(o.config.AccountCount > 0))
	fmt.Fprintf(o.stderr, "%d splits were confirmed. Waiting up to %v for recovery and the final reads.\n", run.GetSplitCount(), o.config.RecoveryTimeout)
	history := run.Finish(context.WithoutCancel(ctx))
	fmt.Fprintf(o.stderr, "%d moves to another region were confirmed.\n", run.GetMoveCount())
	if ctx.Err() != nil {
		history.Failures = append(history.Failures, "the run was interrupted")
	}
	return history, nil
}
