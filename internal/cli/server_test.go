package cli

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLoggedErrorHasNoStackTrace(t *testing.T) {
	_, err := vfs.Default.Open(filepath.Join(t.TempDir(), "absent"))
	var output strings.Builder
	slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{ReplaceAttr: shortenError})).Warn("failed", "error", err)
	if !strings.HasSuffix(output.String(), "absent: no such file or directory\"\n") {
		t.Errorf("the log is %q; expected it to end with the message of %v", output.String(), err)
	}
}
