package tests

import (
	"fmt"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestBackupAndVerifyOutlastTheirTimeoutUnderRateLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true, Plan: provision.Plan{CellCount: 1}})
	// Each cell has one page, which costs a second of the limit. So does the digest of each replica.
	const cellCount = 10
	for index := range cellCount {
		key := fmt.Sprintf("vm/%d/%d", index/3, index)
		c.runCommand("cell", "split", key).requireExitCode(t, 0)
		c.writeValues(map[string]string{key: strings.Repeat("v", 1<<20)})
	}
	archiver := c.newPrincipal("archiver", c.ListEndpoints(), "", "read")
	c.changeAccess("limit", "set", "archiver", "1024")
	cutNumber := fmt.Sprint(c.waitForCompleteCut().GetCut())
	backup := archiver.runCommand("backup", t.TempDir(), "--cut", cutNumber, "--timeout", "5s").parseObject(t)
	requireEqual(t, "row_count of backup", getInteger(t, backup, "row_count"), cellCount)
	verified := archiver.runCommand("verify", "--cut", cutNumber, "--timeout", "5s").parseObject(t)
	requireEqual(t, "row_count of verify", getInteger(t, verified, "row_count"), cellCount)
}

func TestVerifyRejectsPrefixOutsideItsPin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	cutNumber := fmt.Sprint(c.waitForCompleteCut().GetCut())
	c.runCommand("pin", "create", "audit", "--cut", cutNumber, "--prefix", "policy/").requireExitCode(t, 0)
	c.runCommand("verify", "--pin", "audit", "--prefix", "usage/").requireMessage(t, 2, "keeps no key")
}
