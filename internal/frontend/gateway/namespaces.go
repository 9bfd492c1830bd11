package gateway

// ListenToNamespace calls the method of replica.Manager with that name.
func (g *Gateway) ListenToNamespace(prefix []byte, notify func()) (stop func()) {
	return g.config.Replicas.ListenToNamespace(prefix, notify)
}

// ReadAppliedNamespace calls the method of replica.Manager with that name, if this node serves the cell of prefix.
func (g *Gateway) ReadAppliedNamespace(prefix, request []byte) (response []byte) {
	if cell, isLocal := g.FindLocalCell(prefix, 0); isLocal {
		return g.config.Replicas.ReadAppliedNamespace(cell, prefix, request)
	}
	return nil
}
