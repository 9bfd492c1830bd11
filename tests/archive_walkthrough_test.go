package tests

import (
	"encoding/csv"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestArchiveWalkthrough(t *testing.T) {
	t.Parallel()
	w := &walkthrough{testCluster: startCluster(t, devcluster.Config{}), commands: readPageCommands(t, "archive-walkthrough.md")}
	w.setValue("/mnt/archive", t.TempDir())
	w.runCommand(append(w.takeCommand("archive set"), "--interval", "500ms")...).requireExitCode(t, 0)
	w.setValue("2030-01-15T12:00:00Z", w.putKey("usage/acme", "100"))
	w.putKey("usage/acme", "300")
	midnight := max(w.putKey("usage/globex", "50"), time.Now().UnixMicro())
	w.setValue("2030-02-01T00:00:00Z", midnight)
	w.runNext("pin create").requireExitCode(t, 0)
	w.runWrite("put", "usage/acme", "999", "--after-revision", fmt.Sprint(midnight))
	count, lastCut := w.takeCommand("scan"), fmt.Sprint(w.waitForCompleteCut().GetCut())
	waitUntilReadableInArchive(t, count[2:4], "--cut", lastCut)
	waitUntil(t, "the month end is archived", func() error {
		if result := runWithoutCluster(t, count...); result.exitCode != 0 {
			return fmt.Errorf("%v", result)
		}
		return nil
	})
	requireNoError(t, w.Stop())
	for _, node := range w.ListNodes() {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
	}

	export := w.takeCommand("scan")
	rows, err := csv.NewReader(strings.NewReader(runWithoutCluster(t, export[:len(export)-1]...).requireExitCode(t, 0).stdout)).ReadAll()
	requireNoError(t, err)
	requireEqual(t, "the exported rows", fmt.Sprint(len(rows), rows[1][:2], rows[2][:2]), "3 [usage/acme 300] [usage/globex 50]")
	var values []any
	for _, line := range runWithoutCluster(t, w.takeCommand("changes")...).parseLines(t) {
		if line["type"] == "put" {
			values = append(values, line["value"])
		}
	}
	requireEqual(t, "the written values", fmt.Sprint(values[:2]), "[100 300]")
	requireEqual(t, "the value in January", runWithoutCluster(t, w.takeCommand("get")...).parseObject(t)["value"], any("100"))
	target := startRestoreTarget(t, devcluster.Config{})
	target.runCommand(w.takeCommand("restore")...).requireExitCode(t, 0)
	target.requireValues(map[string]string{"usage/acme": "300", "usage/globex": "50"})
	requireEqual(t, "the number of commands that did not run", len(w.commands), 0)
}
