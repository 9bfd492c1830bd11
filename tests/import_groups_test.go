package tests

import (
	"fmt"
	"path"
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestImportWritesConsecutiveGroupsOfUnsortedFileAtOneRevision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("rule", "set", "vm/", "--group-depth", "2").requireExitCode(t, 0)
	// The groups descend, and exceed a chunk of an import.
	const groupCount, rowsPerGroup = 25, 97
	text := []byte("key,value\n")
	for index := range groupCount * rowsPerGroup {
		text = fmt.Appendf(text, "vm/%02d/%d,%02000d\n", groupCount-index/rowsPerGroup, index, index)
	}
	c.runCommand("import", writeTemporaryFile(t, string(text))).requireExitCode(t, 0)
	groupRevisions := map[string]bool{}
	for row, err := range c.client.List(t.Context(), client.Prefix("vm/"), 0) {
		requireNoError(t, err)
		groupRevisions[fmt.Sprintln(path.Dir(row.Key), row.Revision)] = true
	}
	requireEqual(t, "the number of pairs of a group and a revision", len(groupRevisions), groupCount)
}
