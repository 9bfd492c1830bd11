package directory

// PoolID identifies a node pool within its region. A large region divides itself into pools, and keeps the voters of
// each cell within one, so that a node has a bounded number of busy peers. A pool is a preference of placement and
// routing: the voters of a cell may span pools at any time, and no guarantee depends on pools.
//
// The nodes of an undivided region have the PoolID 0.
type PoolID uint32

// PoolChange moves Node from the pool From to the pool To.
type PoolChange struct {
	Node NodeID `json:"node"`
	From PoolID `json:"from,omitempty"`
	To   PoolID `json:"to,omitempty"`
}
