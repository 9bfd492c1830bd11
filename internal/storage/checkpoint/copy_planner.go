package checkpoint

// CopyScope selects the files of a checkpoint that a copy must end with.
type CopyScope uint8

const (
	// ScopeWhole copies everything that the source has.
	ScopeWhole CopyScope = iota
	// ScopeCurrent may omit the files that the current state does not need. The result then has a gap.
	ScopeCurrent
	// ScopeGap copies a checkpoint from which the local checkpoint, a later one, can fill or narrow its gap.
	ScopeGap
)

// CopyPlan describes the result of a copy.
type CopyPlan struct {
	// Manifest lists the files to fetch, possibly with other descriptions than those of the source.
	Manifest *Manifest
	// KeptFiles are the local files that complete Manifest.
	KeptFiles []File
}

// CopyPlanner lets the copy of a checkpoint build on local, a checkpoint of the same log whose files may all
// differ. GetPosition may run on an event loop, and the other methods run on workers.
type CopyPlanner interface {
	// GetPosition tells the source how much local has. 0 stands for nothing.
	GetPosition(local *Manifest, scope CopyScope) uint64
	// TrimFile runs on the source. If a file of version lies partly before position, it may return a replacement with
	// the same number that has only the rest. Otherwise content is nil.
	TrimFile(version *Version, position uint64) (trimmed File, content []byte, err error)
	// PlanCopy divides the files between local, which may be nil, and remote. remote may list the result of TrimFile, and
	// is then useless without local.
	PlanCopy(local, remote *Manifest, scope CopyScope) (CopyPlan, error)
	// HasGap reports whether manifest lacks files that a copy with ScopeCurrent has omitted.
	HasGap(manifest *Manifest) bool
}
