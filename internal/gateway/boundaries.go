package gateway

import "github.com/muralto/cutline/internal/keyspace"

// ListBoundaries returns the keys in keys, other than its start, at which a cell starts
// according to this node's directory. The caller must not modify them.
func (g *Gateway) ListBoundaries(keys keyspace.Range) (boundaries [][]byte) {
	current := g.routes.Load().directory
	for _, cell := range current.Cells[current.FindCellIndex(keys.Start)+1:] {
		if !keys.EndsAfter(cell.Range.Start) {
			break
		}
		boundaries = append(boundaries, cell.Range.Start)
	}
	return boundaries
}
