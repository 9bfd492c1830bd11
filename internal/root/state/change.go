package state

import (
	"cmp"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

const maxPinResultCount = 1024

// RequestID is a random value that is the same on every attempt of a change. Half of that of a recovery of cells is an Index.
type RequestID [2]uint64

// Change is a request to modify pins or the directory. Exactly one of the fields
// from CreatePin on is set.
type Change struct {
	ID RequestID `json:"id"`
	// PinChangeCount is a value that State.PinChangeCount had before the first
	// attempt. A pin change is rejected once any later result has been dropped,
	// because that result may have been its own.
	PinChangeCount uint64 `json:"pin_change_count,omitempty"`
	// ExpectedScope, if set, is the scope that the pin or schedule to delete or renew must have.
	ExpectedScope *PinScope `json:"expected_scope,omitempty"`
	// CertificateIssuedAt is the issue time of the certificate that requested Join, or 0 without TLS.
	CertificateIssuedAt int64 `json:"certificate_issued_at,omitempty"`
	// AuthorID is the principal for the audit log if the operation has no such field, or 0. It needs
	// directory.FeatureLevelAuditLog.
	AuthorID uint32 `json:"author_id,omitempty"`

	CreatePin        *PinRequest        `json:"create_pin,omitempty"`
	DeletePin        *string            `json:"delete_pin,omitempty"`
	Retention        *RetentionChange   `json:"retention,omitempty"`
	Join             *directory.Node    `json:"join,omitempty"`
	UpdateMembership *MembershipUpdate  `json:"update_membership,omitempty"`
	Placement        *PlacementChange   `json:"placement,omitempty"`
	Access           *AccessChange      `json:"access,omitempty"`
	Splits           *[]directory.Split `json:"splits,omitempty"`
	RegionOrder      []string           `json:"region_order,omitempty"`

	FeatureLevel *FeatureLevelUpdate `json:"feature_level,omitempty"`
	// FinalizeUpgrade is the level to enable. A replica of release 0.5 stops at this change, so apply never refuses it:
	// a refused entry would end the rollback without finalizing the upgrade.
	FinalizeUpgrade directory.FeatureLevel `json:"finalize_upgrade,omitempty"`
	// Addresses needs directory.FeatureLevelChangedAddresses.
	Addresses []directory.Address `json:"addresses,omitempty"`
	// Pools needs directory.FeatureLevelNodePools.
	Pools []directory.PoolChange `json:"pools,omitempty"`
	// Namespace needs directory.FeatureLevelNamespaces.
	Namespace *NamespaceChange `json:"namespace,omitempty"`
	// Archive and ArchiveReport need directory.FeatureLevelArchive.
	Archive       *ArchiveUpdate `json:"archive,omitempty"`
	ArchiveReport *ArchiveReport `json:"archive_report,omitempty"`

	RecoverCells []CellRecovery `json:"recover_cells,omitempty"`
	RecoverRoot  *RootRecovery  `json:"recover_root,omitempty"`
	// MergeLostChanges and RecordLosses need directory.FeatureLevelStrictApply.
	MergeLostChanges *directory.LostChanges `json:"merge_lost_changes,omitempty"`
	RecordLosses     []CellLosses           `json:"record_losses,omitempty"`
	// CreationTime needs directory.FeatureLevelCheckedState.
	CreationTime int64 `json:"creation_time,omitempty"`
	// LegacyRestoreTime is proposed only by v0.3 and earlier releases.
	LegacyRestoreTime int64 `json:"restore_time,omitempty"`
	// Restore needs directory.FeatureLevelRestoredClusters.
	Restore *RestoreChange `json:"restore,omitempty"`
}

// MembershipUpdate records the membership of the root or of a cell.
type MembershipUpdate struct {
	Group      directory.GroupID    `json:"group"`
	Membership directory.Membership `json:"membership"`
}

// Result is the result of a change.
type Result struct {
	ID    RequestID        `json:"id"`
	Error *cutlinev1.Error `json:"error,omitempty"`
	// Pin is the pin that the change created, without its positions.
	Pin *Pin `json:"pin,omitempty"`
	// Rule is the rule as the change left it, without its prefix. A retry must not describe a later directory. It needs
	// directory.FeatureLevelRetentionBounds.
	Rule *cutlinev1.Rule `json:"rule,omitempty"`
}

// abbreviateError bounds a stored result. Entries and checkpoints of earlier releases can hold any request.
func (r *Result) abbreviateError() {
	if len(r.Error.GetMessage()) > cutlinev1.MaxErrorMessageBytes {
		r.Error = cutlinev1.Errorf(r.Error.Code, "%s", cutlinev1.AbbreviateMessage(r.Error.Message))
	}
}

// Encode returns the encoding of c.
func (c *Change) Encode() []byte { return encodeJSON(c) }

// HasStoredResult reports whether the state keeps the result of c, because a repetition
// of c could undo a later change.
func (c *Change) HasStoredResult() bool {
	return c.CreatePin != nil || c.DeletePin != nil || c.Retention.hasStoredResult() || c.Placement != nil || c.Access != nil ||
		c.Namespace != nil || c.Archive != nil
}

// applyChange keeps no result for the changes that are idempotent.
func (s *State) applyChange(change *Change) *Result {
	switch {
	case change.HasStoredResult():
		return s.applyChangeOnce(change)
	case change.Splits != nil:
		defer s.recordDepartures(s.Directory)
		return &Result{ID: change.ID, Error: s.applySplits(*change.Splits)}
	case change.Retention != nil:
		if err := s.checkScope(change); err != nil {
			return &Result{ID: change.ID, Error: err}
		}
		return new(s.applyRetentionChange(change.ID, change.Retention))
	case len(change.RegionOrder) > 0:
		s.Directory = s.Directory.Clone()
		s.Directory.RegionOrder, s.Directory.Version = change.RegionOrder, s.Directory.Version+1
		return &Result{ID: change.ID}
	case change.FeatureLevel != nil:
		return &Result{ID: change.ID, Error: s.updateFeatureLevel(change.FeatureLevel)}
	case change.FinalizeUpgrade != 0:
		s.enableFeatureLevel(change.FinalizeUpgrade)
		return &Result{ID: change.ID}
	case change.ArchiveReport != nil:
		s.recordArchiveReport(change.ArchiveReport)
		return &Result{ID: change.ID}
	case len(change.Addresses) > 0:
		s.updateAddresses(change.Addresses)
		return &Result{ID: change.ID}
	case len(change.Pools) > 0:
		return &Result{ID: change.ID, Error: s.changePools(change.Pools)}
	case len(change.RecoverCells) > 0:
		return &Result{ID: change.ID, Error: s.recoverCells(change.RecoverCells)}
	case change.RecoverRoot != nil:
		return &Result{ID: change.ID, Error: s.recoverRoot(change.RecoverRoot)}
	case change.MergeLostChanges != nil:
		s.mergeLostChanges(change.MergeLostChanges)
		return &Result{ID: change.ID}
	case len(change.RecordLosses) > 0:
		s.recordLosses(change.RecordLosses)
		return &Result{ID: change.ID}
	case change.CreationTime != 0:
		s.recordCreationTime(change.CreationTime)
		return &Result{ID: change.ID}
	case change.LegacyRestoreTime != 0:
		s.applyLegacyRestoreTime(change.LegacyRestoreTime)
		return &Result{ID: change.ID}
	case change.Restore != nil:
		return &Result{ID: change.ID, Error: s.applyRestoreChange(change.Restore)}
	case change.Join != nil:
		return &Result{ID: change.ID, Error: s.joinNode(*change.Join, change.CertificateIssuedAt)}
	default:
		defer s.recordDepartures(s.Directory)
		return &Result{ID: change.ID, Error: s.updateMembership(change.UpdateMembership)}
	}
}

func (s *State) applyChangeOnce(change *Change) *Result {
	if index := slices.IndexFunc(s.PinResults, func(result Result) bool { return result.ID == change.ID }); index >= 0 {
		return &s.PinResults[index]
	}
	result := Result{ID: change.ID}
	if droppedCount := s.PinChangeCount - uint64(len(s.PinResults)); change.PinChangeCount < droppedCount {
		result.Error = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"more than %d changes were applied since the request started", maxPinResultCount)
		return &result
	}
	switch result.Error = cmp.Or(s.checkScope(change), s.checkAuditBudget(change)); {
	case result.Error != nil:
	case change.CreatePin != nil:
		result.Pin, result.Error = s.createPin(change.CreatePin)
	case change.Retention.hasStoredResult():
		result = s.applyRetentionChange(change.ID, change.Retention)
	case change.Access != nil:
		result.Error = s.applyAccessChange(change.Access)
	case change.Namespace != nil:
		result.Error = s.applyNamespaceChange(change.Namespace)
	case change.Archive != nil:
		result.Error = s.updateArchive(change.AuthorID, change.Archive)
	case change.Placement != nil:
		result.Error = s.applyPlacementChange(change.Placement)
		if result.Error == nil {
			result.Rule = s.describeUpdatedRule(change.Placement.UpdateRule)
		}
	default:
		result.Error = s.deletePin(*change.DeletePin)
	}
	result.abbreviateError()
	s.PinResults = slices.Concat(s.PinResults[max(0, len(s.PinResults)+1-maxPinResultCount):], []Result{result})
	s.PinChangeCount++
	return &result
}

func (s *State) joinNode(node directory.Node, certificateIssuedAt int64) *cutlinev1.Error {
	if node.DiskID == "" || node.Name == "" || node.Region == "" || node.PeerAddress == "" {
		return newInvalid("disk ID %q, name %q, region %q and peer address %q of a joining node must not be empty",
			node.DiskID, node.Name, node.Region, node.PeerAddress)
	}
	if err := s.Directory.CheckFeatureLevel(node.Name, node.FeatureLevel); err != nil {
		return newInvalid("%v", err)
	}
	if err := s.checkJoinCertificate(node.Name, certificateIssuedAt); err != nil {
		return err
	}
	if s.Directory.FindNodeByDisk(node.DiskID) != nil {
		return nil
	}
	next := s.Directory.Clone()
	node.Decommissioning = false
	node.Pool = policy.SelectJoinPool(next, &node)
	if replaced := next.FindNodeByName(node.Name); replaced != nil {
		if replaced.Region != node.Region || replaced.Zone != node.Zone {
			return newInvalid("node %q is registered in region %q, zone %q; it cannot join in region %q, zone %q",
				node.Name, replaced.Region, replaced.Zone, node.Region, node.Zone)
		}
		replaced.Retired, replaced.Decommissioning, node.Decommissioning = true, false, replaced.Decommissioning
	}
	node.ID, node.Retired = directory.NodeID(next.GetIDEpoch().NewID(len(next.Nodes)+1)), false
	if certificateIssuedAt > s.Time && next.FeatureLevel >= directory.FeatureLevelCheckedState {
		node.CertificateIssuedAt = certificateIssuedAt
	}
	next.Nodes = append(next.Nodes, node)
	next.Version++
	s.Directory = next
	return nil
}

func (s *State) updateMembership(update *MembershipUpdate) *cutlinev1.Error {
	cellIndex, isCell := s.rangeIndexes[update.Group]
	if !isCell && update.Group != directory.RootGroupID {
		return newInvalid("group %d does not exist", update.Group)
	}
	if update.Membership.Generation <= s.Directory.GetMembership(update.Group).Generation {
		return nil
	}
	if err := s.Directory.ValidateMembership(update.Group, update.Membership); err != nil {
		return newInvalid("membership generation %d: %v", update.Membership.Generation, err)
	}
	next := s.Directory.Clone()
	if isCell {
		next.SetMembership(cellIndex, update.Membership)
	} else {
		next.SetRootMembership(update.Membership)
	}
	next.Version++
	s.Directory = next
	return nil
}

func newInvalid(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
