package bulk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// changeFirstFile replaces a value in the first file of manifest, and updates the checksum of that file.
func changeFirstFile(t *testing.T, manifest *Manifest) {
	path := filepath.Join(manifest.directory.String(), manifest.Files[0].Name)
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	content = bytes.ReplaceAll(content, []byte("editor"), []byte("viewer"))
	requireNoError(t, os.WriteFile(path, content, 0o600))
	manifest.Files[0].SHA256 = computeChecksum(content)
}

func TestChangedFullBackupIsRejected(t *testing.T) {
	for name, testCase := range map[string]struct {
		changeBackup func(*Manifest)
		expected     string
	}{
		"value":                {func(m *Manifest) { changeFirstFile(t, m) }, "with digest"},
		"value without digest": {func(m *Manifest) { changeFirstFile(t, m); m.Digest = 0 }, "with digest"},
		"value in format 1":    {func(m *Manifest) { changeFirstFile(t, m); m.FormatVersion = 1 }, "with digest"},
		"removed file":         {func(m *Manifest) { m.Files, m.RowCount = m.Files[1:], 1 }, "with digest"},
		"narrowed range":       {func(m *Manifest) { m.Start = []byte("b") }, "outside the range"},
	} {
		rows := map[string]*cutlinev1.Row{}
		for _, key := range []string{"a", "z"} {
			rows[key] = &cutlinev1.Row{Key: []byte(key), Value: []byte("editor"), Revision: 1, Version: 1}
		}
		manifest := backUpRows(t, t.TempDir(), nil, rows, "m")[0]
		testCase.changeBackup(manifest)
		manifest.directory.removeFiles([]File{{Name: manifestName}, {Name: checksumName}})
		requireNoError(t, writeManifest(manifest.directory, manifest))
		_, err := VerifyBackup(t.Context(), manifest.directory.String(), nil)
		if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%s: the error is %v; expected %q", name, err, testCase.expected)
		}
	}
}
