package checkpoint

// CopyPlanner lets the copy of a checkpoint build on local, an earlier checkpoint of the same log whose files may all
// differ. GetPosition may run on an event loop, and the other methods run on workers.
type CopyPlanner interface {
	// GetPosition tells the source how much local has. 0 stands for nothing.
	GetPosition(local *Manifest) uint64
	// TrimFile runs on the source. If a file of version lies partly before position, it may return a replacement with
	// the same number that has only the rest. Otherwise content is nil.
	TrimFile(version *Version, position uint64) (trimmed File, content []byte, err error)
	// SelectFiles returns the files of local that the copy keeps, and those of remote that it fetches, possibly with
	// other descriptions. remote may list the result of TrimFile, and is then useless without local.
	SelectFiles(local, remote *Manifest) (kept, fetched []File, err error)
}
