package durable_test

import (
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
)

// A directory that MkdirAll has created can vanish in a power loss, with every synced file in it. CreateDirectory
// cannot make up for that later, because it syncs only the parents that it finds missing.
func TestProductCreatesDirectoriesDurably(t *testing.T) {
	repository := os.DirFS("../../..")
	exemptPaths := []string{"internal/platform/durable", "internal/platform/filesystem", "internal/tools"}
	checkEntry := func(path string, _ fs.DirEntry, err error) error {
		if slices.Contains(exemptPaths, path) {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		if strings.Contains(string(source), ".MkdirAll(") {
			t.Errorf("%s calls MkdirAll; expected CreateDirectory", path)
		}
		return err
	}
	for _, root := range []string{"client", "cmd", "internal"} {
		if err := fs.WalkDir(repository, root, checkEntry); err != nil {
			t.Fatal(err)
		}
	}
}
