package environment

import (
	"path"
	"slices"
	"strings"
	"syscall"
)

// entry is a name in a directory, whether or not it exists.
type entry struct {
	directory *inode
	name      string
}

func (e entry) getInode() *inode { return e.directory.cached.entries[e.name] }

// entryChange replaces what an entry refers to. nil stands for an absent entry.
type entryChange struct {
	entry
	before, after *inode
}

func (c entryChange) applyTo(entries map[string]*inode) {
	if c.after == nil {
		delete(entries, c.name)
	} else {
		entries[c.name] = c.after
	}
}

// directoryOperation is atomic. A rename has two changes, and the others have one.
type directoryOperation []entryChange

func (o directoryOperation) persistOperation() {
	for _, change := range o {
		change.applyTo(change.directory.durable.entries)
	}
}

// canPersist reports whether the operations on which o depends are durable.
func (o directoryOperation) canPersist() bool {
	return !slices.ContainsFunc(o, func(change entryChange) bool {
		return change.directory.durable.entries[change.name] != change.before
	})
}

// normalizePath returns name relative to the root, which is the empty string.
func normalizePath(name string) string {
	if name = strings.TrimPrefix(path.Clean(name), "/"); name == "." {
		return ""
	}
	return name
}

func (d *Disk) findInode(name string) (*inode, error) {
	node := d.root
	for rest := normalizePath(name); rest != ""; {
		if !node.isDirectory() {
			return nil, syscall.ENOTDIR
		}
		var component string
		component, rest, _ = strings.Cut(rest, "/")
		if node = node.cached.entries[component]; node == nil {
			return nil, syscall.ENOENT
		}
	}
	return node, nil
}

// findEntry resolves name, whose parent directory must exist.
func (d *Disk) findEntry(name string) (entry, error) {
	parentName, baseName := path.Split(normalizePath(name))
	parent, err := d.findInode(parentName)
	switch {
	case err != nil:
		return entry{}, err
	case !parent.isDirectory():
		return entry{}, syscall.ENOTDIR
	case baseName == "":
		return entry{}, syscall.EINVAL
	}
	return entry{parent, baseName}, nil
}

func (d *Disk) newIdentity() identity {
	d.inodeCount++
	return identity{d.seed, d.inodeCount}
}

func (d *Disk) newFile() *inode { return &inode{identity: d.newIdentity()} }

func (d *Disk) newDirectory() *inode {
	node := d.newFile()
	node.cached.entries, node.durable.entries = map[string]*inode{}, map[string]*inode{}
	return node
}

// setEntry makes target refer to node, or removes target if node is nil.
func (d *Disk) setEntry(target entry, node *inode) {
	d.changeEntries(entryChange{target, target.getInode(), node})
}

// changeEntries applies one atomic operation to the cached directories.
func (d *Disk) changeEntries(changes ...entryChange) {
	for _, change := range changes {
		change.applyTo(change.directory.cached.entries)
		if change.after != nil {
			d.addLink(change.after)
		}
		if change.before != nil {
			if change.before.linkCount--; change.before.linkCount == 0 {
				d.usedBytes -= change.before.cached.allocatedBytes
			}
		}
	}
	d.unsyncedOperations = append(d.unsyncedOperations, changes)
}

func (d *Disk) addLink(node *inode) {
	if node.linkCount++; node.linkCount == 1 {
		d.usedBytes += node.cached.allocatedBytes
	}
}

// syncDirectory persists the operations on directory. A rename between directories
// also persists the earlier operations on the other directory.
func (d *Disk) syncDirectory(directory *inode) {
	directories := []*inode{directory}
	isIncluded := func(change entryChange) bool { return slices.Contains(directories, change.directory) }
	var selected []directoryOperation
	for index, operation := range slices.Backward(d.unsyncedOperations) {
		if !slices.ContainsFunc(operation, isIncluded) {
			continue
		}
		for _, change := range operation {
			if !isIncluded(change) {
				directories = append(directories, change.directory)
			}
		}
		selected, d.unsyncedOperations[index] = append(selected, operation), nil
	}
	for _, operation := range slices.Backward(selected) {
		operation.persistOperation()
	}
	d.unsyncedOperations = slices.DeleteFunc(d.unsyncedOperations, func(operation directoryOperation) bool { return operation == nil })
}
