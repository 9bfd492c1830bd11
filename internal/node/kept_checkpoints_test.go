package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/control/recovery"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// createFencedCheckpoint returns data with one fenced checkpoint, and the path of that. Its only file holds "history".
func createFencedCheckpoint(t *testing.T) (*keptData, string) {
	disk := &Disk{config: DiskConfig{FS: filesystem.System, Path: t.TempDir()}}
	path := filepath.Join(disk.getPath(dataPrefix+"disk"), "fenced", "2-1")
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	store, err := checkpoint.Create(disk.config.FS, path, checkpoint.Manifest{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	writer, err := store.CreateFile()
	if err != nil {
		t.Fatal(err)
	}
	_, writeErr := writer.Write([]byte("history"))
	file, err := writer.Finish(nil)
	if err := errors.Join(writeErr, err, store.Update(func(manifest *checkpoint.Manifest) { manifest.Files = []checkpoint.File{file} })); err != nil {
		t.Fatal(err)
	}
	return disk.newKeptData("disk", false), path
}

func TestFileBesideFencedReplicaIsNoCheckpoint(t *testing.T) {
	data, path := createFencedCheckpoint(t)
	if err := os.WriteFile(path+".txt", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if paths, err := data.listPaths(); err != nil || !slices.Equal(paths, []string{path}) {
		t.Errorf("the paths are %q, and the error is %v; expected only %s", paths, err, path)
	}
}

// The outline of a checkpoint does not depend on its older history.
func TestKeptCheckpointOfPlannedKeysIsVerified(t *testing.T) {
	data, path := createFencedCheckpoint(t)
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		filePath := filepath.Join(path, entry.Name())
		if content, _ := os.ReadFile(filePath); string(content) == "history" {
			err = errors.Join(err, os.WriteFile(filePath, []byte("damaged"), 0o600))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	keys, n := keyspace.NewPrefixRange([]byte("a")), new(Node)
	n.kept.inspected, n.kept.verified = map[string]*recovery.KeptCheckpoint{path: {Keys: keys}}, make(map[string]error)
	if kept, err := n.readKeptCheckpoint(data, path, []keyspace.Range{keyspace.NewPrefixRange([]byte("b"))}); kept == nil || err != nil {
		t.Errorf("the read for other keys has returned %v and the error %v; expected a description without verification", kept, err)
	}
	if _, err := n.readKeptCheckpoint(data, path, []keyspace.Range{keys}); !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("the read has the error %v; expected %v", err, codec.ErrCorrupt)
	}
}
