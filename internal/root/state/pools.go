package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// changePools applies all of changes, or none if a node is not in the pool that it should leave. So of two balancers
// that have planned from the same directory, only one succeeds.
func (s *State) changePools(changes []directory.PoolChange) *cutlinev1.Error {
	next := s.Directory.Clone()
	for _, change := range changes {
		node := next.GetNode(change.Node)
		if node == nil || node.Pool != change.From {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "node %d is not in pool %d", change.Node, change.From)
		}
		node.Pool = change.To
	}
	next.Version++
	s.Directory = next
	return nil
}
