package bulk

import (
	"context"
	"errors"
	"fmt"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// expireEarlierTimes makes every node refuse the revisions of the source of manifest, at which it would answer with its
// own state. It returns the first time that stays valid, or 0.
func (r *settingsRestorer) expireEarlierTimes(ctx context.Context, manifest *Manifest, options RestoreOptions) (startRevision int64, err error) {
	// The history of the source itself, and that of the keys outside the backup, must stay readable.
	if options.Prefix != nil || r.keys != (client.Range{}) || manifest.ClusterID == "" || manifest.ClusterID == r.store.GetClusterID() {
		return 0, nil
	}
	backupTime := max(manifest.HighestRevision, manifest.CompleteThrough)
	if options.Resume {
		if startRevision, err = r.findEarlierAttempt(ctx, backupTime); startRevision != 0 {
			return startRevision, nil
		}
	}
	if err == nil {
		err = r.checkPinnedTimes(ctx, options)
	}
	if err == nil {
		startRevision, err = r.beginRestore(ctx, backupTime, options)
	}
	// A node that lacks a call gives INTERNAL.
	lacksCall := cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INTERNAL
	if lacksCall || errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrInvalid) {
		return 0, r.reportValidTimes(err, options)
	}
	return startRevision, err
}

// findEarlierAttempt returns the first valid time of the cluster, if an earlier restore has expired backupTime and has
// then written a row, and otherwise 0. The expiry alone may be that of an attempt that did not reach every node.
func (r *settingsRestorer) findEarlierAttempt(ctx context.Context, backupTime int64) (startRevision int64, _ error) {
	response, err := r.store.BeginRestore(ctx, &cutlinev1.BeginRestoreRequest{IsQuery: true})
	if err != nil || response.Revision <= backupTime {
		return 0, err
	}
	for row, err := range r.store.List(ctx, r.keys, 0) {
		if err != nil {
			return 0, err
		}
		if row.SourceRevision != 0 {
			return response.Revision, nil
		}
	}
	return 0, nil
}

// checkPinnedTimes reports a pin of a time, because the root expires no time from the oldest pinned one on.
func (r *settingsRestorer) checkPinnedTimes(ctx context.Context, options RestoreOptions) error {
	pins, err := r.store.ListPins(ctx)
	for _, pin := range pins {
		if pin.Snapshot.GetTime() != 0 {
			return r.reportValidTimes(newError(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
				"pin %q keeps the times from %d on readable until it is deleted", pin.Name, pin.Snapshot.GetTime()), options)
		}
	}
	return err
}

// beginRestore repeats the expiry until one call has passed backupTime on all nodes. Each call raises the first valid
// time, so the last also ends the etcd watches that have advanced on a node that missed an earlier one.
func (r *settingsRestorer) beginRestore(ctx context.Context, backupTime int64, options RestoreOptions) (startRevision int64, _ error) {
	err := retryRequest(ctx, r.store.GetTimeout(), func() error {
		response, err := r.store.BeginRestore(ctx, new(cutlinev1.BeginRestoreRequest))
		r.hasEffect = r.hasEffect || err == nil || errors.Is(err, client.ErrOutcomeUnknown)
		if err != nil {
			return err
		}
		switch startRevision = response.Revision; {
		case len(response.PendingNodes) > 0:
			return r.reportValidTimes(newError(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"the nodes %q have not confirmed the expiry of those times", response.PendingNodes), options)
		case startRevision <= backupTime:
			return r.reportValidTimes(newError(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"its time %d has not passed the time %d of the backup", startRevision, backupTime), options)
		}
		return nil
	})
	return startRevision, err
}

// reportValidTimes returns the error of a restore after which cause leaves revisions of the source valid. If options
// allow that, it adds an omission and returns nil.
func (r *settingsRestorer) reportValidTimes(cause error, options RestoreOptions) error {
	err := fmt.Errorf("the cluster still answers reads at the revisions of the source, with its own state: %w", cause)
	if !options.AllowSourceRevisions {
		return fmt.Errorf("%w; to restore despite that, give --allow-source-revisions", err)
	}
	r.addOmission("%v", err)
	return nil
}
