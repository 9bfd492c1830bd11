package bulk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func encodeRun(keys string) (run []byte) {
	for _, key := range []byte(keys) {
		run = cutlinev1.AppendBatchRow(run, []byte{key}, []byte("value"), 5)
	}
	return run
}

// writeBackup writes one file for each of fileKeys, whose bytes are keys.
func writeBackup(t *testing.T, editManifest func(*Manifest), fileKeys ...string) (directory string) {
	part := backupPart{directory: openTestDirectory(t, t.TempDir()), finishedCount: new(atomic.Int64), maxContentBytes: targetFileBytes}
	for _, keys := range fileKeys {
		for _, key := range []byte(keys) {
			part.content = append(part.content, encodeRun(string(key))...)
			part.rows.addRow(encodeRun(string(key)))
			requireNoError(t, part.finishRow([]byte{key}))
		}
		requireNoError(t, part.writeFile())
	}
	manifest := &Manifest{FormatVersion: backupFormatVersion, Cut: 1, HighestRevision: 5}
	part.addToManifest(manifest)
	editManifest(manifest)
	requireNoError(t, writeManifest(part.directory, manifest))
	return part.directory.String()
}

func TestEveryDamageIsDetected(t *testing.T) {
	directory := writeBackup(t, func(*Manifest) {}, "abc", "de")
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	if err != nil || len(paths) != 4 {
		t.Fatalf("the backup has the files %q, error %v; expected 4", paths, err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		requireRejection := func(damage string, offset int) {
			if _, err := VerifyBackup(t.Context(), directory, nil); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), filepath.Base(path)) {
				t.Fatalf("%s %s at offset %d: error is %v; expected ErrInvalid with the name of the file", path, damage, offset, err)
			}
		}
		for offset := 0; offset < len(content); offset += 1 + len(content)/20 {
			content[offset] ^= 1
			requireNoError(t, os.WriteFile(path, content, 0o600))
			requireRejection("is changed", offset)
			content[offset] ^= 1
			requireNoError(t, os.WriteFile(path, content[:offset], 0o600))
			requireRejection("ends", offset)
		}
		requireNoError(t, os.Remove(path))
		requireRejection("is missing", 0)
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
	if manifest, err := VerifyBackup(t.Context(), directory, nil); err != nil || manifest.RowCount != 5 {
		t.Fatalf("manifest is %+v, error %v; expected 5 rows", manifest, err)
	}
}

func TestInconsistentBackupIsRejected(t *testing.T) {
	for expected, directory := range map[string]string{
		"has format version 3":    writeBackup(t, func(m *Manifest) { m.FormatVersion++ }, "a"),
		`lists file "../outside"`: writeBackup(t, func(m *Manifest) { m.Files[0].Name = "../outside" }, "a"),
		"its files have 1 rows":   writeBackup(t, func(m *Manifest) { m.Files = m.Files[:1] }, "a", "b"),
		"it has 1 rows":           writeBackup(t, func(m *Manifest) { m.Files[0].RowCount++ }, "a"),
		"is out of order":         writeBackup(t, func(*Manifest) {}, "ba"),
		"1.rows is out of order":  writeBackup(t, func(*Manifest) {}, "b", "a"),
		`its keys are "a" to "b"`: writeBackup(t, func(m *Manifest) { m.Files[0].LastKey = []byte("a") }, "ab"),
	} {
		if _, err := VerifyBackup(t.Context(), directory, nil); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected %q", err, expected)
		}
	}
}

func TestRowsOfRangeAreSelected(t *testing.T) {
	backups, err := readChain(t.Context(), writeBackup(t, func(*Manifest) {}, "bc", "de"))
	requireNoError(t, err)
	for keys, expected := range map[client.Range]string{
		{}: "bcde", client.Between("c", "e"): "cd", client.Between("a", "c"): "b", client.Between("dd", ""): "e", client.Prefix("a"): "", client.Prefix("f"): "",
	} {
		check := chainCheck{backups: backups, keys: keys}
		requireNoError(t, check.checkChain(t.Context(), nil))
		selected := readRows(t, backups, keys)
		if check.selectedCount.Load() != int64(len(expected)) || string(selected) != string(encodeRun(expected)) {
			t.Errorf("the %d rows of %v are %q; expected the keys %q",
				check.selectedCount.Load(), keys, selected, expected)
		}
	}
}
