package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	// attemptRenewalInterval is a fifth of the time for which nodes accept an attempt after a renewal.
	attemptRenewalInterval = 2 * time.Second
	completionPollInterval = 250 * time.Millisecond
)

// restoreCluster stores the backup in a cluster that was created for a restore, and opens that cluster to clients.
func (r *restorer) restoreCluster(ctx context.Context, store *client.Client) error {
	manifest := r.check.backups[0]
	attempt := restoreAttempt{store: store, request: &cutlinev1.UpdateRestoreRequest{
		Attempt: rand.Text(), Backup: manifest.checksum, SourceCutOffset: manifest.CutOffset,
	}}
	status, err := attempt.runStep(ctx, cutlinev1.RestoreStep_RESTORE_STEP_BEGIN)
	if err != nil {
		return err
	}
	if status.State == cutlinev1.RestoreState_RESTORE_STATE_COMPLETE {
		return r.reportCompleteRestore(status)
	}
	r.hasEffect = true
	restoreStore, err := store.NewRestoreClient(attempt.request.Attempt)
	if err != nil {
		return err
	}
	defer restoreStore.Close() //nolint:errcheck // No request is pending then.
	r.renewer = startLeaseRenewer(ctx, restoreStore, store, &r.deviations)
	defer r.renewer.stopRenewals()

	err = attempt.runRenewed(ctx, func(ctx context.Context) error {
		r.restoresCluster = true
		if err := r.restoreContent(ctx, restoreStore); err != nil {
			return err
		}
		return restoreNamespaces(ctx, restoreStore, manifest.Namespaces)
	})
	if err != nil {
		return err
	}
	now, err := store.GetClusterTime(ctx)
	if err != nil {
		return err
	}
	attempt.request.AfterRevision = max(now, restoreStore.GetHighestRevision(), manifest.HighestRevision, manifest.CompleteThrough)
	attempt.request.IsInexact = r.deviations.buildError() != nil
	replacedWait := max(0, time.Duration(status.EarliestCompletion-now)*time.Microsecond)
	if err := attempt.finishRestore(ctx, replacedWait, r.options.ReportProgress); err != nil {
		return err
	}
	// The holders can renew their leases only from now on.
	return r.renewer.renewAllLeases(ctx, store)
}

// reportCompleteRestore returns the result of a restore whose backup the cluster has already restored. Clients may have
// deleted its rows since.
func (r *restorer) reportCompleteRestore(status *cutlinev1.RestoreStatus) error {
	const description = "the restore of this backup is already complete, so nothing was changed"
	if !r.options.Resume {
		return newError(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "%s; to import its rows again, give a prefix, which may be empty", description)
	}
	r.result.Omissions = append(r.result.Omissions, description)
	if status.IsInexact {
		return fmt.Errorf("%w, as the attempt that opened the cluster has found; "+
			"if it has not printed the differences, compare the rules, schedules and leases with manifest.json", ErrInexactRestore)
	}
	return nil
}

// restoreAttempt is the permission of this process to write to a cluster that serves no client yet.
type restoreAttempt struct {
	store *client.Client
	// request holds the fields that all steps share.
	request *cutlinev1.UpdateRestoreRequest
}

func (a *restoreAttempt) runStep(ctx context.Context, step cutlinev1.RestoreStep) (status *cutlinev1.RestoreStatus, err error) {
	request := proto.CloneOf(a.request)
	request.Step = step
	err = retryRequest(ctx, a.store.GetTimeout(), func() error {
		status, err = a.store.UpdateRestore(ctx, request)
		return err
	})
	return status, err
}

// runRenewed renews a while it runs writeContent, and cancels that if another attempt replaces a.
func (a *restoreAttempt) runRenewed(ctx context.Context, writeContent func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	var replacement error
	renewer.Go(func() {
		defer cancel()
		for ticks := time.Tick(attemptRenewalInterval); ; {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
			// After any other failure, nodes refuse the requests of writeContent until a renewal succeeds.
			if _, err := a.runStep(ctx, cutlinev1.RestoreStep_RESTORE_STEP_RENEW); errors.Is(err, client.ErrConditionFailed) {
				replacement = err
				return
			}
		}
	})
	err := writeContent(ctx)
	cancel()
	renewer.Wait()
	if replacement != nil {
		return replacement
	}
	return err
}

// finishRestore opens the cluster. The requests of replaced attempts can take effect for replacedWait.
func (a *restoreAttempt) finishRestore(ctx context.Context, replacedWait time.Duration, reportProgress ProgressFunc) error {
	_, stopPhase := reportProgress.startPhase(PhaseOpening, 0)
	defer stopPhase()
	deadline := time.Now().Add(replacedWait + a.store.GetTimeout())
	for {
		status, err := a.runStep(ctx, cutlinev1.RestoreStep_RESTORE_STEP_FINISH)
		switch {
		case err != nil:
			return fmt.Errorf("open the cluster: %w", err)
		case status.State == cutlinev1.RestoreState_RESTORE_STATE_COMPLETE:
			return nil
		case time.Now().After(deadline):
			return newError(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"no cut is complete through time %d: a cell is unavailable, or the time of the cluster has not passed that of the backup",
				max(a.request.AfterRevision, status.EarliestCompletion))
		}
		time.Sleep(completionPollInterval) // The next step fails if ctx has ended.
	}
}
