package replica

import cutlinev1 "github.com/muralto/cutline/api/cutline/v1"

// IsRefusingGrowth reports whether the cells that this node leads refuse puts for lack of space.
func (m *Manager) IsRefusingGrowth() bool {
	return m.config.CheckGrowth != nil && m.config.CheckGrowth() != nil
}

// checkGrowth returns an error if this node, or a follower that the quorum needs, lacks space.
func (r *replica) checkGrowth() *cutlinev1.Error {
	if r.config.CheckGrowth != nil {
		if err := r.config.CheckGrowth(); err != nil {
			return err
		}
	}
	if r.config.HasFullPeer == nil || !r.config.HasFullPeer() {
		return nil
	}
	return r.config.CheckQuorumGrowth(r.group.GetMembership())
}
