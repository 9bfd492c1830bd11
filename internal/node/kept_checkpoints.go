package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/recovery"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/wal"
)

// A kept checkpoint is one in a directory of fenced replicas, or any checkpoint of an abandoned disk ID. Its name is
// DISK_ID/STORE_NAME, and does not change when it moves from the latter to the former.

const exportTimeout = time.Minute

type cachedExport struct {
	export   *recovery.KeptExport
	useCount int
}

type keptCheckpoints struct {
	// worker owns inspected, which holds the earlier results by path. It does all I/O on kept checkpoints.
	worker    executor.Executor
	inspected map[string]*recovery.KeptCheckpoint
	// verified also belongs to worker. It holds each result of verifyCheckpoint that is nil or wraps codec.ErrCorrupt.
	verified map[string]error
	// exports also belongs to worker. It holds each result of exportKeptCheckpoint until exportTimeout after its last use.
	exports map[string]*cachedExport
	// divergedDiskIDs is that of the identity. A superseded recovery of the root may have added such a disk.
	divergedDiskIDs []string
	// mutex guards isCorrupt, which holds the names from which no source could be derived.
	mutex     sync.Mutex
	isCorrupt map[string]bool
}

// listCorruptCheckpoints is recovery.Config.ListCorruptCheckpoints.
func (n *Node) listCorruptCheckpoints() []string {
	n.kept.mutex.Lock()
	defer n.kept.mutex.Unlock()
	return slices.Sorted(maps.Keys(n.kept.isCorrupt))
}

func (n *Node) markCheckpointCorrupt(name string) {
	n.kept.mutex.Lock()
	defer n.kept.mutex.Unlock()
	n.kept.isCorrupt[name] = true
}

// parseStoreName returns the group of the checkpoint directory with name.
func parseStoreName(name string) (_ directory.GroupID, isValid bool) {
	digits, _, _ := strings.Cut(name, "-")
	id, err := strconv.ParseUint(digits, 10, 64)
	return directory.GroupID(id), err == nil
}

// isReadByRecovery reports whether a cell of current may still derive its source from the data with diskID.
func isReadByRecovery(current *directory.Directory, diskID string) bool {
	return slices.ContainsFunc(current.Cells, func(cell directory.Cell) bool {
		isOnDisk := func(part directory.CheckpointPart) bool { return strings.HasPrefix(part.Name, diskID+"/") }
		return slices.ContainsFunc(cell.ListCheckpointParts(), isOnDisk) &&
			cell.Membership.Generation == cell.Membership.GetEpoch().GetFirstGeneration()
	})
}

// keptData is the data directory of one disk ID.
type keptData struct {
	disk   *Disk
	diskID string
	// isAbandoned is false for the directory that the node runs on.
	isAbandoned bool
	// readRecords reads the WAL of abandoned data once.
	readRecords func() (map[directory.GroupID][]wal.Record, error)
}

func (n *Node) newKeptData(diskID string) *keptData {
	return n.config.Disk.newKeptData(diskID, diskID != n.GetDirectory().GetNode(n.endpoint.GetNodeID()).DiskID)
}

// ErrNotKept means that a path is not that of a fenced or abandoned replica.
var ErrNotKept = errors.New("neither in a directory named " + multiraft.FencedDirectoryName + ", nor in the data of an abandoned disk ID")

// OpenKeptReplica opens the kept checkpoint at path, which is absolute, while its node may run. The caller must close its
// Store. Opening the checkpoint of a running replica would delete the files that it is writing, and fails as ErrNotKept.
func OpenKeptReplica(fileSystem filesystem.FS, path string) (replica.KeptReplica, error) {
	parent := filepath.Dir(path)
	grandparent := filepath.Dir(parent)
	disk := &Disk{config: DiskConfig{FS: fileSystem, Path: filepath.Dir(grandparent)}}
	if filepath.Base(grandparent) == multiraft.FencedDirectoryName {
		return disk.newKeptData(filepath.Base(parent), true).openReplica(path)
	}
	diskID, isData := strings.CutPrefix(filepath.Base(grandparent), dataPrefix)
	encoded, err := disk.readIdentity()
	isAbandoned := isData && err == nil && json.Unmarshal(encoded, &disk.identity) == nil && diskID != disk.GetID()
	if !isAbandoned && filepath.Base(parent) != multiraft.FencedDirectoryName {
		return replica.KeptReplica{}, ErrNotKept
	}
	return disk.newKeptData(diskID, isAbandoned).openReplica(path)
}

func (d *Disk) newKeptData(diskID string, isAbandoned bool) *keptData {
	data := &keptData{disk: d, diskID: diskID, isAbandoned: isAbandoned}
	data.readRecords = sync.OnceValues(func() (map[directory.GroupID][]wal.Record, error) {
		if !data.isAbandoned {
			return nil, nil
		}
		logPath := filepath.Join(d.getDivergedPath(diskID), divergedLogName)
		if _, err := d.config.FS.Stat(logPath); errors.Is(err, fs.ErrNotExist) {
			logPath = filepath.Join(d.getPath(dataPrefix+diskID), logName)
		}
		records, err := wal.ReadRecords(d.config.FS, logPath)
		if errors.Is(err, codec.ErrCorrupt) {
			// The records before the damage are an earlier state of the replicas.
			return records, nil
		}
		return records, err
	})
	return data
}

// listPaths returns the kept checkpoints of cells.
func (d *keptData) listPaths() (paths []string, _ error) {
	dataPath := d.disk.getPath(dataPrefix + d.diskID)
	parents := []string{filepath.Join(dataPath, multiraft.FencedDirectoryName)}
	if d.isAbandoned {
		parents = append(parents, filepath.Join(dataPath, groupsName), d.disk.getDivergedPath(d.diskID))
	}
	for _, parent := range parents {
		names, err := d.disk.config.FS.List(parent)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			if group, isValid := parseStoreName(name); !isValid || group == directory.RootGroupID || multiraft.IsBackfillName(name) {
				continue
			}
			path := filepath.Join(parent, name)
			if info, err := d.disk.config.FS.Stat(path); err == nil && info.IsDir() {
				paths = append(paths, path)
			} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	return paths, nil
}

// openReplica opens the checkpoint at path. The caller must close its Store.
func (d *keptData) openReplica(path string) (kept replica.KeptReplica, _ error) {
	records, err := d.readRecords()
	if err != nil {
		return kept, err
	}
	if kept.Store, err = checkpoint.Open(d.disk.config.FS, path); err != nil {
		return kept, err
	}
	version := kept.Store.Acquire()
	defer version.Release()
	group, _ := parseStoreName(filepath.Base(path))
	var hasReplica bool
	kept.Tail, hasReplica = multiraft.ReadLogTail(group, records[group], filepath.Base(path), version.Manifest.Metadata)
	parent := filepath.Dir(path)
	kept.IsFenced = !hasReplica && filepath.Base(parent) == multiraft.FencedDirectoryName
	// The group of a diverged replica has gone on without it, possibly with other entries.
	kept.MayHaveUncommitted = kept.IsFenced || parent == d.disk.getDivergedPath(d.diskID)
	return kept, nil
}

// inspectCheckpoint returns nil if the replica has never applied a write.
func (d *keptData) inspectCheckpoint(path string) (*recovery.KeptCheckpoint, error) {
	kept, err := d.openReplica(path)
	if err != nil {
		return nil, err
	}
	defer kept.Store.Close()
	outline, err := kept.ReadOutline()
	if err != nil || outline.Position == 0 && len(kept.Tail.Committed)+len(kept.Tail.Uncommitted) == 0 {
		return nil, err
	}
	described := &recovery.KeptCheckpoint{
		Name: d.getCheckpointName(path), Path: path, Keys: outline.Keys, Position: outline.Position,
		Epoch: kept.Tail.Epoch, LastTerm: kept.Tail.LastTerm, LastIndex: kept.Tail.LastIndex,
		Lineage: outline.Lineage, IsFenced: kept.IsFenced, LacksHistory: outline.LacksHistory,
	}
	described.Group, _ = parseStoreName(filepath.Base(path))
	if !kept.MayHaveUncommitted {
		described.ResolvedRevision = outline.ResolvedRevision
	}
	return described, nil
}

func (d *keptData) getCheckpointName(path string) string { return d.diskID + "/" + filepath.Base(path) }

// verifyCheckpoint reads each file at path. A source has no peer from which it could repair one that it finds corrupt later.
func (d *keptData) verifyCheckpoint(path string) error {
	store, err := checkpoint.Open(d.disk.config.FS, path)
	if err != nil {
		return err
	}
	defer store.Close()
	version := store.Acquire()
	defer version.Release()
	for _, file := range version.Manifest.Files {
		if err := version.VerifyFile(file.Number); err != nil {
			return err
		}
	}
	return nil
}

// inspectKeptCheckpoints is recovery.Config.InspectCheckpoints.
func (n *Node) inspectKeptCheckpoints(keys []keyspace.Range, done func([]*recovery.KeptCheckpoint, error)) {
	n.kept.worker.Post(func() { done(n.readKeptCheckpoints(keys)) })
}

func (n *Node) readKeptCheckpoints(keys []keyspace.Range) (described []*recovery.KeptCheckpoint, _ error) {
	disk, corruptNames := n.config.Disk, n.listCorruptCheckpoints()
	names, err := disk.config.FS.List(disk.config.Path)
	if err != nil {
		return nil, err
	}
	diskIDs, err := disk.config.FS.List(disk.getPath(multiraft.FencedDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		if diskID, isData := strings.CutPrefix(name, dataPrefix); isData {
			diskIDs = append(diskIDs, diskID)
		}
	}
	slices.Sort(diskIDs)
	for _, diskID := range slices.Compact(diskIDs) {
		// Any other disk ID may be of another cluster.
		if n.GetDirectory().FindNodeByDisk(diskID) == nil && !slices.Contains(n.kept.divergedDiskIDs, diskID) {
			continue
		}
		data := n.newKeptData(diskID)
		paths, err := data.listPaths()
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			if slices.Contains(corruptNames, data.getCheckpointName(path)) {
				continue
			}
			switch kept, err := n.readKeptCheckpoint(data, path, keys); {
			case errors.Is(err, codec.ErrCorrupt):
				n.config.Logger.Warn("could not read a kept checkpoint", "path", path, "error", err)
			case err != nil:
				return nil, fmt.Errorf("%s: %w", path, err)
			case kept != nil:
				described = append(described, kept)
			}
		}
	}
	return described, nil
}

// readKeptCheckpoint describes the checkpoint at path, and verifies it if it has some of keys.
func (n *Node) readKeptCheckpoint(data *keptData, path string, keys []keyspace.Range) (kept *recovery.KeptCheckpoint, err error) {
	if kept = n.kept.inspected[path]; kept == nil {
		if kept, err = data.inspectCheckpoint(path); kept == nil {
			return nil, err
		}
		kept.IsDiverged, n.kept.inspected[path] = slices.Contains(n.kept.divergedDiskIDs, data.diskID), kept
	}
	if !slices.ContainsFunc(keys, kept.Keys.Overlaps) && n.kept.verified[path] == nil {
		return kept, nil
	}
	err, isKnown := n.kept.verified[path]
	if !isKnown {
		if err = data.verifyCheckpoint(path); err == nil || errors.Is(err, codec.ErrCorrupt) {
			n.kept.verified[path] = err
		}
	}
	return kept, err
}

// deriveKeptSource is createSource for a cell whose recovery names a kept checkpoint.
func (n *Node) deriveKeptSource(cell *directory.Cell, done func(error)) {
	n.Host.CreateSource(cell.ID, cell.Membership, done, func(path string, metadata checkpoint.Metadata, onWritten func(error)) {
		n.Recovery.FetchKeptParts(cell.Recovery, func(exports [][]byte, err error) {
			if err != nil {
				onWritten(err)
				return
			}
			n.kept.worker.Post(func() {
				first := cell.ListCheckpointParts()[0]
				request := multiraft.Derivation{
					Keys: first.Keys, LostThrough: cell.Recovery.LostThrough, Path: path, Metadata: metadata,
					FeatureLevel: n.GetDirectory().FeatureLevel, LaterParts: exports, FailedRequests: cell.Recovery.FailedRequests,
					SharedRevision: cell.Recovery.SharedRevision,
				}
				err := n.useKeptReplica(first.Name, func(kept replica.KeptReplica) error { return n.Replicas.DeriveFromKeptReplica(kept, request) })
				if observe := n.config.ObserveDerivation; observe != nil && err == nil {
					observe(cell.ID, nil, request)
				}
				onWritten(err)
			})
		})
	})
}

// exportKeptCheckpoint is recovery.Config.ExportCheckpoint.
func (n *Node) exportKeptCheckpoint(part directory.CheckpointPart, planned *directory.Recovery, done func(*recovery.KeptExport, error)) {
	n.kept.worker.Post(func() {
		key := fmt.Sprintf("%s %q %q %d", part.Name, part.Keys.Start, part.Keys.End, planned.LostThrough)
		if n.kept.exports[key] == nil {
			request := multiraft.Derivation{
				Keys: part.Keys, LostThrough: planned.LostThrough, FeatureLevel: n.GetDirectory().FeatureLevel,
				FailedRequests: planned.FailedRequests, SharedRevision: planned.SharedRevision,
			}
			var encoded []byte
			err := n.useKeptReplica(part.Name, func(kept replica.KeptReplica) (err error) {
				encoded, err = n.Replicas.ExportKeptReplica(kept, request)
				return err
			})
			if err != nil {
				n.config.Logger.Warn("could not export a kept checkpoint", "name", part.Name, "error", err)
				done(nil, err)
				return
			}
			n.kept.exports[key] = &cachedExport{export: recovery.NewKeptExport(encoded)}
		}
		cached := n.kept.exports[key]
		cached.useCount++
		useCount := cached.useCount
		n.kept.worker.PostAfter(exportTimeout, func() {
			if cached.useCount == useCount {
				delete(n.kept.exports, key)
			}
		})
		done(cached.export, nil)
	})
}

// useKeptReplica passes the kept checkpoint with name to use, and records whether either finds it corrupt.
func (n *Node) useKeptReplica(name string, use func(replica.KeptReplica) error) (err error) {
	defer func() {
		if errors.Is(err, codec.ErrCorrupt) {
			n.markCheckpointCorrupt(name)
		}
	}()
	diskID, storeName, _ := strings.Cut(name, "/")
	data := n.newKeptData(diskID)
	paths, err := data.listPaths()
	if err != nil {
		return err
	}
	index := slices.IndexFunc(paths, func(path string) bool { return filepath.Base(path) == storeName })
	if index < 0 {
		return fmt.Errorf("%w: the kept checkpoint %s was removed", codec.ErrCorrupt, name)
	}
	kept, err := data.openReplica(paths[index])
	if err != nil {
		return err
	}
	defer kept.Store.Close()
	return use(kept)
}
