package recovery

import (
	"encoding/json"
	"time"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	callTimeout = 2 * time.Second
	// startTimeout bounds the repetitions of StartEpoch, which continue after the call has timed out.
	startTimeout       = 30 * time.Second
	startRetryInterval = 50 * time.Millisecond
)

// call is a request to another node. Without any field, it asks for a nodeReport.
type call struct {
	GetDirectory bool `json:"get_directory,omitempty"`
	// WithHeldPins adds HeldPins and Pins to the nodeReport.
	WithHeldPins bool `json:"with_held_pins,omitempty"`
	// ListPartsOf asks for a partReport. Releases up to 0.4 respond with a nodeReport.
	ListPartsOf []lostKeys `json:"list_parts_of,omitempty"`
	// ListsCheckpoints adds Checkpoints to a nodeReport. Those that overlap CheckpointKeys are read in full, and omitted if
	// they are corrupt. Release 0.5 lists only those.
	ListsCheckpoints bool             `json:"lists_checkpoints,omitempty"`
	CheckpointKeys   []keyspace.Range `json:"checkpoint_keys,omitempty"`
	// Export needs directory.FeatureLevelCorrectedApply.
	Export *exportCall `json:"export,omitempty"`
	// Commit names entries that the replicas on copied directories may commit.
	Commit []provenEntry `json:"commit,omitempty"`
	// GetSavedVersion asks for a savedVersion.
	GetSavedVersion bool     `json:"get_saved_version,omitempty"`
	StorePending    *Pending `json:"store_pending,omitempty"`
	// PlannedCells comes with StorePending of cells, and has all cells of the plan.
	PlannedCells []directory.GroupID `json:"planned_cells,omitempty"`
	// StartInterval comes with StorePending, and is the interval of storedPending.StartingNodes.
	StartInterval time.Duration `json:"start_interval,omitempty"`
	// ConfirmsRoot also comes with StorePending, and is the result of command.confirmsRoot.
	ConfirmsRoot bool `json:"confirms_root,omitempty"`
	// ConfirmedRootEpoch is an operator's statement that the root has no later epoch.
	ConfirmedRootEpoch *directory.Epoch `json:"confirmed_root_epoch,omitempty"`
	// ReserveEpoch and StartEpoch concern the root replica. StartEpoch comes with Directory and HeldPins.
	ReserveEpoch directory.Epoch       `json:"reserve_epoch,omitempty"`
	StartEpoch   *directory.Membership `json:"start_epoch,omitempty"`
	Directory    []byte                `json:"directory,omitempty"`
	HeldPins     []state.HeldPin       `json:"held_pins,omitempty"`
	// AcknowledgedPins also comes with StartEpoch.
	AcknowledgedPins []state.AcknowledgedPinChange `json:"acknowledged_pins,omitempty"`
	// AuthorID is the principal that requested StartEpoch, or 0. Releases without an audit log ignore it.
	AuthorID uint32 `json:"author_id,omitempty"`
	// CutOffset comes with StartEpoch, and is that of state.RootRecovery.
	CutOffset uint64 `json:"cut_offset,omitempty"`
	// AbandonEpoch succeeds if the root replica has not started that epoch, and makes it refuse a delayed StartEpoch.
	AbandonEpoch directory.Epoch `json:"abandon_epoch,omitempty"`
}

type savedVersion struct {
	RecoveryVersion uint64 `json:"saved_recovery_version"`
	// NewestRootEpoch is nil unless Config.KnowsRootRecoveries is true.
	NewestRootEpoch *directory.Epoch `json:"newest_root_epoch,omitempty"`
}

func (s *Service) buildSavedVersion() savedVersion {
	saved := savedVersion{RecoveryVersion: s.config.GetSavedRecoveryVersion()}
	if s.config.KnowsRootRecoveries() {
		saved.NewestRootEpoch = new(s.config.GetDirectory().Root.GetEpoch())
	}
	return saved
}

// ConfirmRootEpoch calls onConfirmed, on Config.Loop, if node knows that the root has no later epoch than epoch.
func (s *Service) ConfirmRootEpoch(node directory.NodeID, epoch directory.Epoch, onConfirmed func()) {
	s.fetchSavedVersion(node, func(saved savedVersion) {
		if saved.NewestRootEpoch != nil && *saved.NewestRootEpoch <= epoch {
			onConfirmed()
		}
	})
}

// CheckSavedVersion calls onSaved, on Config.Loop, if node has saved a directory with at least recoveryVersion.
func (s *Service) CheckSavedVersion(node directory.NodeID, recoveryVersion uint64, onSaved func()) {
	s.fetchSavedVersion(node, func(saved savedVersion) {
		if saved.RecoveryVersion >= recoveryVersion {
			onSaved()
		}
	})
}

// fetchSavedVersion passes the savedVersion of node to onResponse, unless the call fails.
func (s *Service) fetchSavedVersion(node directory.NodeID, onResponse func(savedVersion)) {
	s.callNodes([]directory.NodeID{node}, &call{GetSavedVersion: true}, func(responses map[directory.NodeID][]byte) {
		var saved savedVersion
		// The missing response of a failed call does not decode.
		if json.Unmarshal(responses[node], &saved) == nil {
			onResponse(saved)
		}
	})
}

// FetchRecoveredDirectory adopts the directory of node if that has saved a recovery which this node lacks.
func (s *Service) FetchRecoveredDirectory(node directory.NodeID) {
	s.fetchSavedVersion(node, func(saved savedVersion) {
		if saved.RecoveryVersion <= s.config.GetDirectory().Version {
			return
		}
		s.callNodes([]directory.NodeID{node}, &call{GetDirectory: true}, func(responses map[directory.NodeID][]byte) {
			if fetched, err := directory.Decode(responses[node]); err == nil {
				s.config.AcceptDirectory(fetched)
			}
		})
	})
}

// AbandonRootEpoch calls onAbandoned, on Config.Loop, if the source of pending will never start its epoch for a command
// that has stored pending more than PendingTimeout ago.
func (s *Service) AbandonRootEpoch(pending Pending, onAbandoned func()) {
	s.callNodes([]directory.NodeID{pending.Source}, &call{AbandonEpoch: pending.Epoch}, func(responses map[directory.NodeID][]byte) {
		if _, hasResponded := responses[pending.Source]; hasResponded {
			onAbandoned()
		}
	})
}

// callNodes sends request to nodes, which is not empty, and passes the successful responses to done on Config.Loop.
func (s *Service) callNodes(nodes []directory.NodeID, request *call, done func(map[directory.NodeID][]byte)) {
	// A call holds only integers and bytes.
	payload, _ := json.Marshal(request)
	s.config.Endpoint.CallAll(nodes, peer.MethodRecovery, payload, callTimeout, s.config.Loop, done)
}

func (s *Service) serveCall(_ directory.NodeID, payload []byte, respond func([]byte, error)) {
	s.config.Loop.Post(func() {
		var request call
		err := json.Unmarshal(payload, &request)
		switch {
		case err != nil:
			respond(nil, err)
		case request.GetDirectory:
			respond(s.config.GetDirectory().Encode(), nil)
		case len(request.ListPartsOf) > 0:
			respond(json.Marshal(s.buildPartReport(request.ListPartsOf)))
		case request.Export != nil:
			s.serveExportCall(request.Export, respond)
		case len(request.Commit) > 0:
			s.commitProvenEntries(request.Commit)
			respond(nil, nil)
		case request.GetSavedVersion:
			respond(json.Marshal(s.buildSavedVersion()))
		case request.ConfirmedRootEpoch != nil:
			respond(nil, s.acceptRootConfirmation(*request.ConfirmedRootEpoch))
		case request.StorePending != nil:
			s.recordWitnessedRecovery(*request.StorePending, request.PlannedCells)
			since := s.config.Clock.GetElapsed() - request.StartInterval
			s.config.StorePending(*request.StorePending, request.ConfirmsRoot, func() {
				respond(json.Marshal(storedPending{StartingNodes: s.config.Endpoint.ListStartingNodes(since)}))
			})
		case request.ReserveEpoch != 0 || request.StartEpoch != nil || request.AbandonEpoch != 0:
			s.serveRootCall(&request, func(err error) { respond(nil, err) })
		default:
			s.buildReport(func(report *nodeReport) {
				switch {
				case request.WithHeldPins:
					s.addPins(report, func() { respond(json.Marshal(report)) })
				case request.ListsCheckpoints || len(request.CheckpointKeys) > 0:
					s.config.InspectCheckpoints(request.CheckpointKeys, func(kept []*KeptCheckpoint, err error) {
						if report.Checkpoints = kept; err != nil {
							report.CheckpointError = err.Error()
						}
						respond(json.Marshal(report))
					})
				default:
					respond(json.Marshal(report))
				}
			})
		}
	})
}

func (s *Service) serveRootCall(request *call, done func(error)) {
	group := s.config.Host.GetGroup(directory.RootGroupID)
	if group == nil {
		done(newUnavailableError("the node has no root replica"))
		return
	}
	if request.AbandonEpoch != 0 {
		done(s.abandonEpoch(group, request.AbandonEpoch))
		return
	}
	s.rootCallCount++
	if request.ReserveEpoch != 0 {
		s.reservedEpoch = request.ReserveEpoch
		s.recordWitnessedRecovery(Pending{Cell: directory.RootGroupID, Epoch: request.ReserveEpoch}, nil)
		group.ReserveEpoch(request.ReserveEpoch, func(isReserved bool) {
			if isReserved {
				done(nil)
			} else {
				done(newUnavailableError("epoch %d is reserved already", request.ReserveEpoch))
			}
		})
		return
	}
	newest, err := directory.Decode(request.Directory)
	if err != nil {
		done(err)
		return
	}
	epoch := request.StartEpoch.GetEpoch()
	if epoch != s.reservedEpoch {
		done(newUnavailableError("epoch %d was abandoned, or reserved before a restart", epoch))
		return
	}
	s.attemptedEpoch = epoch
	s.config.PrepareEpoch(state.SurvivingPins{Held: request.HeldPins, Acknowledged: request.AcknowledgedPins}, request.AuthorID, request.CutOffset)
	s.config.Clock.PermitStartAlone()
	s.startRootEpoch(group, *request.StartEpoch, newest, done)
}

// abandonEpoch needs no durable state. A restart also clears reservedEpoch, and a command sends no StartEpoch if its
// reservation ends after decisionTimeout.
func (s *Service) abandonEpoch(group *multiraft.Group, epoch directory.Epoch) error {
	if max(s.attemptedEpoch, group.GetStartedEpoch()) >= epoch || !s.config.Endpoint.IsDiskVerified() {
		return newUnavailableError("the root replica may have started epoch %d", epoch)
	}
	if s.reservedEpoch == epoch {
		s.reservedEpoch = 0
	}
	return nil
}

// startRootEpoch repeats group.StartEpoch while the replica loads, which on a copied directory begins only with the
// first call. The call of a later command ends that, because its epoch may get another source.
func (s *Service) startRootEpoch(
	group *multiraft.Group, first directory.Membership, cluster *directory.Directory, done func(error),
) {
	callCount, deadline := s.rootCallCount, s.config.Clock.GetElapsed()+startTimeout
	var attemptStart func()
	attemptStart = func() {
		switch {
		case group.GetMembership().GetEpoch() >= first.GetEpoch():
			done(nil)
		case s.rootCallCount != callCount || s.config.Clock.GetElapsed() >= deadline:
			done(newUnavailableError("the root replica has not started epoch %d", first.GetEpoch()))
		default:
			group.StartEpoch(first, cluster, func() { s.config.Loop.PostAfter(startRetryInterval, attemptStart) })
		}
	}
	attemptStart()
}
