package tests

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The file has 140 MiB, but repeats its keys, so that little of it is written.
func TestLargeImportSplitsEmptyCellBetweenKeyGroups(t *testing.T) {
	t.Parallel()
	const keyCount, repeatCount = 64, 35
	cluster := startCluster(t, devcluster.Config{Plan: provision.Plan{CellCount: 1}})
	cluster.runCommand("rule", "set", "vm/", "--group-depth", "2", "--timeout", "60s").requireExitCode(t, 0)
	store, err := client.New(client.Config{Endpoints: cluster.ListEndpoints(), Timeout: waitTimeout, TLS: cluster.GetAdminFiles()})
	requireNoError(t, err)
	defer store.Close() //nolint:errcheck // It never fails.
	text, values, padding := []byte("key,value\n"), map[string]string{}, strings.Repeat("v", 64<<10)
	for index := range keyCount * repeatCount {
		key := fmt.Sprintf("vm/%02d/disk-%d", index/repeatCount/2, index/repeatCount%2)
		values[key] = fmt.Sprint(index, padding)
		text = fmt.Appendf(text, "%s,%s\n", key, values[key])
	}
	_, err = bulk.Import(t.Context(), store, bytes.NewReader(text), bulk.ImportOptions{})
	requireNoError(t, err)
	cluster.requireValues(values)
	waitUntil(t, "the cell of the keys has split in two", func() error {
		cells, err := store.ListCellRanges(t.Context(), client.Prefix("vm/"))
		if err == nil && len(cells) != 2 {
			err = fmt.Errorf("the cells are %q", cells)
		}
		return err
	})
}
