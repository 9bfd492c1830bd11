package replica

// IsRefusingGrowth reports whether the cells that this node leads refuse puts for lack of space.
func (m *Manager) IsRefusingGrowth() bool {
	return m.config.CheckGrowth != nil && m.config.CheckGrowth() != nil
}
