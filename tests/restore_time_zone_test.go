package tests

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// editManifest replaces the text of the manifest in directory, and updates its checksum.
func editManifest(t *testing.T, directory string, replaceText func(string) string) {
	t.Helper()
	manifestPath := filepath.Join(directory, "manifest.json")
	manifest, err := os.ReadFile(manifestPath)
	requireNoError(t, err)
	manifest = []byte(replaceText(string(manifest)))
	requireNoError(t, os.WriteFile(manifestPath, manifest, 0o600))
	checksum := fmt.Appendf(nil, "%x  manifest.json\n", sha256.Sum256(manifest))
	requireNoError(t, os.WriteFile(filepath.Join(directory, "manifest.sha256"), checksum, 0o600))
}

func TestRestoreOfSchedulesWithHostTimeZones(t *testing.T) {
	t.Parallel()
	source, values := startCluster(t, devcluster.Config{}), map[string]string{"usage/1": "value"}
	for name, zone := range map[string]string{"berlin": "Europe/Berlin", "local": "Asia/Tokyo"} {
		source.runCommand("pin", "schedule", "create", name, "--every", "month", "--ttl", "2160h", "--time-zone", zone).requireExitCode(t, 0)
	}
	source.writeValues(values)
	directory := source.createBackup()
	// v0.2 accepted these names.
	editManifest(t, directory, strings.NewReplacer("Europe/Berlin", "posix/Europe/Berlin", "Asia/Tokyo", "localtime").Replace)

	target := startRestoreTarget(t, devcluster.Config{})
	target.runCommand("restore", directory).requireExitCode(t, 1)
	target.requireValues(values)
	settings, err := target.client.GetSettings(t.Context())
	requireNoError(t, err)
	requireEqual(t, "the schedule count", len(settings.PinSchedules), 1)
	requireEqual(t, "the time zone", settings.PinSchedules[0].TimeZone, "Europe/Berlin")
}
