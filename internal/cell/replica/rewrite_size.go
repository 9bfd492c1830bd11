package replica

// GetMaxRewriteBytes returns the largest history.History.GetRewriteBytes of all replicas.
func (m *Manager) GetMaxRewriteBytes() (size int64) {
	for _, hosted := range m.registry.Load().sorted {
		size = max(size, hosted.history.GetRewriteBytes())
	}
	return size
}
