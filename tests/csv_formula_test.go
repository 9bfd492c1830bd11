package tests

import (
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestBase64FieldWithLeadingPlusRoundTripsAsText(t *testing.T) {
	t.Parallel()
	const value = "\xf8\x2d\xbe" // Its base64 form is +C2+.
	c := startCluster(t, devcluster.Config{})
	c.writeValues(map[string]string{"key": value})
	exported := c.runCommand("list", "key", "--output", "csv").requireExitCode(t, 0).stdout
	requireEqual(t, "whether a field starts like a formula", strings.Contains(exported, ",+"), false)
	c.writeValues(map[string]string{"key": "blank"})
	c.runCommand("import", writeTemporaryFile(t, exported)).requireExitCode(t, 0)
	c.requireValues(map[string]string{"key": value})
}
