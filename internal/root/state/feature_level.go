package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// FeatureLevelUpdate records the level that the running release of a node supports.
type FeatureLevelUpdate struct {
	Node  directory.NodeID       `json:"node"`
	Level directory.FeatureLevel `json:"level"`
	// CertificateIssuedAt raises that of the node. Only releases up to v0.3 propose it.
	CertificateIssuedAt int64 `json:"certificate_issued_at,omitempty"`
}

// updateFeatureLevel also accepts a lower level than before, so that an upgrade can be rolled
// back until its level is enabled.
func (s *State) updateFeatureLevel(update *FeatureLevelUpdate) *cutlinev1.Error {
	node := s.Directory.GetNode(update.Node)
	if node == nil {
		return newInvalid("node %d does not exist", update.Node)
	}
	if err := s.Directory.CheckFeatureLevel(node.Name, update.Level); err != nil {
		return newInvalid("%v", err)
	}
	if node.FeatureLevel != update.Level || update.CertificateIssuedAt > node.CertificateIssuedAt {
		s.Directory = s.Directory.Clone()
		node = s.Directory.GetNode(update.Node)
		node.FeatureLevel, node.CertificateIssuedAt = update.Level, max(node.CertificateIssuedAt, update.CertificateIssuedAt)
		s.Directory.Version++
	}
	return nil
}

// raiseFeatureLevel follows every change, because the removal of a node can enable a level too.
func (s *State) raiseFeatureLevel() {
	if s.Directory.FeatureLevel < directory.MaxAutomaticFeatureLevel {
		s.enableFeatureLevel(min(s.Directory.FindCommonFeatureLevel(), directory.MaxAutomaticFeatureLevel))
	}
}

// enableFeatureLevel has no effect unless level is above that of the directory.
func (s *State) enableFeatureLevel(level directory.FeatureLevel) {
	previous := s.Directory.FeatureLevel
	if level <= previous {
		return
	}
	s.Directory = s.Directory.Clone()
	if s.Directory.Root.GetEpoch() > 0 && previous < directory.FeatureLevelBoundIdentities && level >= directory.FeatureLevelBoundIdentities {
		s.Directory.RetryBarrier = directory.PendingRetryBarrier
	}
	s.Directory.FeatureLevel = level
	s.Directory.Version++
}
