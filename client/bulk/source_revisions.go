package bulk

import (
	"context"
	"errors"
	"fmt"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// A node would answer the revisions of the source with its own state, so a restore raises the first valid time of the
// cluster. That is irreversible. A resumed restore therefore only confirms a first valid time that is above the time of
// the backup, and an attempt that is known to fail does not raise it there.

func (m *Manifest) getBackupTime() int64 {
	return max(m.HighestRevision, m.CompleteThrough)
}

// prepareExpiry precedes the first setting. It calls expireEarlierTimes, or sets r.needsExpiry if that must follow the rules.
func (r *settingsRestorer) prepareExpiry(ctx context.Context, manifest *Manifest, options RestoreOptions) error {
	// The history of the source itself, and that of the keys outside the backup, must stay readable.
	if options.Prefix != nil || r.keys != (client.Range{}) || manifest.ClusterID == "" || manifest.ClusterID == r.store.GetClusterID() {
		return nil
	}
	var recorded *cutlinev1.BeginRestoreResponse
	var isExpired bool
	err := retryRequest(ctx, r.store.GetTimeout(), func() (err error) {
		recorded, err = r.store.BeginRestore(ctx, &cutlinev1.BeginRestoreRequest{IsQuery: true, ChecksNodes: true})
		if err != nil {
			return err
		}
		isExpired = recorded.Revision > manifest.getBackupTime()
		switch {
		case options.Resume && !recorded.HasCheckedNodes:
			// Such a node may also have missed the expiry of an earlier attempt.
			return newInvalidError("the node that answered is not upgraded, and cannot confirm the expiry of those times")
		case isExpired && options.Resume, !isExpired && !options.AllowSourceRevisions:
			return r.checkPendingNodes(recorded, options)
		}
		// expireEarlierTimes reports the pending nodes. It must replace the time of an earlier restore despite them,
		// because a resumed attempt would keep that.
		return nil
	})
	r.startRevision = recorded.GetRevision()
	if err != nil || isExpired && options.Resume {
		return r.reportRefusedCall(err, options)
	}
	if err := r.checkPinnedTimes(ctx, options); err != nil {
		return r.reportRefusedCall(err, options)
	}
	if options.Resume {
		// The cluster may hold keys, and refuse a key group.
		r.needsExpiry = true
		return nil
	}
	return r.expireEarlierTimes(ctx, manifest, options)
}

// expireAfterRules repeats the checks of prepareExpiry, because a concurrent attempt may have finished during the rules.
func (r *settingsRestorer) expireAfterRules(ctx context.Context, manifest *Manifest, options RestoreOptions) error {
	// prepareExpiry has already added the omissions of these checks.
	omissions := r.result.Omissions
	r.needsExpiry = false
	if err := r.prepareExpiry(ctx, manifest, options); err != nil || !r.needsExpiry {
		return err
	}
	r.result.Omissions = omissions
	return r.expireEarlierTimes(ctx, manifest, options)
}

// checkPinnedTimes reports a pin of a past time, because the root expires no time from the oldest pinned one on. The next
// pin of a schedule is in the future.
func (r *settingsRestorer) checkPinnedTimes(ctx context.Context, options RestoreOptions) error {
	pins, err := r.store.ListPins(ctx)
	for _, pin := range pins {
		if pinnedTime := pin.Snapshot.GetTime(); pinnedTime != 0 && pinnedTime < time.Now().UnixMicro() {
			return r.reportValidTimes(newError(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
				"pin %q keeps the times from %d on readable until it is deleted", pin.Name, pinnedTime), options)
		}
	}
	return err
}

// expireEarlierTimes repeats the expiry until one call has passed the time of manifest on all nodes. Each call raises the
// first valid time, so the last also ends the etcd watches that have advanced on a node that missed an earlier one.
func (r *settingsRestorer) expireEarlierTimes(ctx context.Context, manifest *Manifest, options RestoreOptions) error {
	err := retryRequest(ctx, r.store.GetTimeout(), func() error {
		response, err := r.store.BeginRestore(ctx, new(cutlinev1.BeginRestoreRequest))
		r.hasEffect = r.hasEffect || err == nil || errors.Is(err, client.ErrOutcomeUnknown)
		if err != nil {
			return err
		}
		switch r.startRevision = response.Revision; {
		case len(response.PendingNodes) > 0:
			return r.checkPendingNodes(response, options)
		case r.startRevision <= manifest.getBackupTime():
			return r.reportValidTimes(newError(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"its time %d has not passed the time %d of the backup", r.startRevision, manifest.getBackupTime()), options)
		}
		// Every node has saved the time that the root has recorded, which a pin may have lowered after checkPinnedTimes.
		recorded, err := r.store.BeginRestore(ctx, &cutlinev1.BeginRestoreRequest{IsQuery: true})
		if err != nil || recorded.Revision >= r.startRevision {
			return err
		}
		return r.reportValidTimes(newError(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"a pin has kept the times from %d on readable", recorded.Revision), options)
	})
	return r.reportRefusedCall(err, options)
}

// checkPendingNodes reports the pending nodes of response. The error has the code of a restore that can be resumed.
func (r *settingsRestorer) checkPendingNodes(response *cutlinev1.BeginRestoreResponse, options RestoreOptions) error {
	if len(response.PendingNodes) == 0 {
		return nil
	}
	return r.reportValidTimes(newError(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the nodes %q have not confirmed the expiry of those times", response.PendingNodes), options)
}

// reportRefusedCall passes err to reportValidTimes if the caller lacks a grant or a node is not upgraded, and otherwise returns it.
func (r *settingsRestorer) reportRefusedCall(err error, options RestoreOptions) error {
	// A node that lacks a call gives INTERNAL.
	lacksCall := cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INTERNAL
	if lacksCall || errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrInvalid) {
		return r.reportValidTimes(err, options)
	}
	return err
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
