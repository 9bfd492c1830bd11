package tests

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// startExportedWrites writes to e/ until stop is called. That returns a cut with all writes, and the sorted
// "KEY REVISION" of each.
func (c *testCluster) startExportedWrites() (stop func() (lastCut string, writes []string)) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writer sync.WaitGroup
	var writes []string
	var revision int64
	var err error
	writer.Go(func() {
		for ; err == nil && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			key := fmt.Sprint("e/", len(writes)%50)
			revision, err = c.client.Put(c.t.Context(), key, []byte("\xff"))
			writes = append(writes, fmt.Sprint(key, " ", revision))
		}
	})
	return func() (string, []string) {
		cancel()
		writer.Wait()
		requireNoError(c.t, err)
		found := c.runCommand("cut", "find", time.Now().Format(time.RFC3339Nano)).parseObject(c.t)
		containing, err := c.client.WaitForCut(c.t.Context(), "e/0", revision)
		requireNoError(c.t, err)
		slices.Sort(writes)
		return fmt.Sprint(max(containing.Number, uint64(getInteger(c.t, found, "cut")))), writes
	}
}

// newClientProcess returns a command whose environment leads cutline to c.
func (c *testCluster) newClientProcess(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(newContext(c.t, time.Minute), program, arguments...)
	command.Env = append(os.Environ(), "CUTLINE_ENDPOINTS="+strings.Join(c.ListEndpoints(), ","),
		"PATH="+filepath.Dir(binaryPath)+string(os.PathListSeparator)+os.Getenv("PATH"))
	command.Stderr = c.t.Output()
	return command
}

// readExport returns the writes of a file of several runs of changes --checkpoint, as docs/feeds.md describes.
func readExport(t *testing.T, path string) (writes []string) {
	type change struct {
		Type, Key     string
		Cut, Revision uint64
	}
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	var kept []change
	for line := range strings.Lines(string(content)) {
		var parsed change
		_ = json.Unmarshal([]byte(line[max(0, strings.Index(line, `{"type":"start"`)):]), &parsed)
		switch parsed.Type {
		case "start":
			kept = slices.DeleteFunc(kept, func(earlier change) bool { return earlier.Cut > parsed.Cut })
		case "put":
			kept = append(kept, parsed)
		}
	}
	for _, write := range kept {
		writes = append(writes, fmt.Sprint(write.Key, " ", write.Revision))
	}
	return writes
}

func TestPartitionedExportResumesFromCheckpoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	stopWrites, paths := c.startExportedWrites(), []string{t.TempDir() + "/0", t.TempDir() + "/1"}
	startExport := func(index int, flags string) *exec.Cmd {
		const format = "changes e/ -o json --from-cut 0 --partition %d/2 --checkpoint saved/%[1]d %s"
		export := c.newClientProcess(binaryPath, strings.Fields(fmt.Sprintf(format, index, flags))...)
		file, err := os.OpenFile(paths[index], os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		requireNoError(t, err)
		export.Stdout = file
		requireNoError(t, export.Start())
		requireNoError(t, file.Close())
		return export
	}
	killed := startExport(0, "")
	waitUntil(t, "the checkpoint has advanced", func() error {
		if row, err := c.client.Get(t.Context(), "saved/0"); err != nil || row.Version < 2 {
			return fmt.Errorf("the checkpoint is %q", row.Value)
		}
		return nil
	})
	savedCount := len(readExport(t, paths[0]))
	waitUntil(t, "the export has passed its checkpoint", func() error {
		if len(readExport(t, paths[0])) == savedCount {
			return fmt.Errorf("it has %d writes", savedCount)
		}
		return nil
	})
	// A second writer would mix its lines with those that the first prints until its next save.
	requireEqual(t, "the end of a second writer", fmt.Sprint(startExport(0, "").Wait()), "exit status 4")
	content, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	requireEqual(t, "the start count", strings.Count(string(content), `"start"`), 1)
	requireNoError(t, killed.Process.Kill())
	requireEqual(t, "the end of the export", fmt.Sprint(killed.Wait()), "signal: killed")

	exitCodes := make(chan int, 2)
	for range 2 {
		competitor := c.newClientProcess(binaryPath, "changes", "e/", "--from-cut", "0", "--checkpoint", "saved/shared")
		competitor.Stderr = nil
		go func() {
			_ = competitor.Run() // The end of the test kills the other one.
			exitCodes <- competitor.ProcessState.ExitCode()
		}()
	}
	requireEqual(t, "the exit code of one of two consumers of a checkpoint", <-exitCodes, 4)

	lastCut, expected := stopWrites()
	var actual []string
	for index, path := range paths {
		requireNoError(t, startExport(index, "--to-cut "+lastCut).Wait())
		actual = append(actual, readExport(t, path)...)
	}
	slices.Sort(actual)
	requireEqual(t, "the exported writes", fmt.Sprint(actual), fmt.Sprint(expected))
	runChanges := func(flags string) commandResult {
		command := c.newClientProcess(binaryPath,
			strings.Fields("changes e/ -o json --from-cut 0 --skip-empty-cuts --to-cut "+lastCut+flags)...)
		file, err := os.CreateTemp(t.TempDir(), "")
		requireNoError(t, err)
		var stderr strings.Builder
		command.Stdout = file
		command.Stderr = &stderr
		_ = command.Run() // The callers check the exit code.
		requireNoError(t, file.Close())
		output, err := os.ReadFile(file.Name())
		requireNoError(t, err)
		return commandResult{command.Args, command.ProcessState.ExitCode(), string(output), stderr.String()}
	}
	repeated := runChanges(" --partition 0/2 --checkpoint saved/0").requireExitCode(t, 0).stdout
	requireEqual(t, "the output of a finished export", repeated, `{"type":"start","cut":`+lastCut+"}\n")

	bounded := runChanges(" --start e/1 --end e/10").requireExitCode(t, 0).stdout
	requireEqual(t, "the bounded write count", strings.Count(bounded, `"key"`),
		strings.Count(fmt.Sprint(expected), "e/1 "))
	saved, err := c.client.Get(t.Context(), "saved/0")
	requireNoError(t, err)
	c.runCommand("put", "saved/imported", strings.ReplaceAll(string(saved.Value), c.client.GetClusterID(), "OTHER")).
		requireExitCode(t, 0)
	for _, flags := range []string{
		" --partition 2/2", " --partition 0/0", " --partition 1", " --start e/2 --end e/1", " --checkpoint=",
		" --checkpoint e/0", " --checkpoint saved/0", " --partition 1/2 --checkpoint saved/0",
		" --partition 0/2 --checkpoint saved/imported",
	} {
		requireEqual(t, "the output with"+flags, runChanges(flags).requireExitCode(t, 2).stdout, "")
	}

	options := client.ChangesOptions{FromCut: new(uint64), Partition: client.Partition{Count: 2}}
	for batch, err := range c.client.Changes(t.Context(), client.Prefix("e/"), options) {
		requireNoError(t, err)
		options.ResumeToken = batch.ResumeToken
		break
	}
	options.Partition.Index = 1
	for _, err := range c.client.Changes(t.Context(), client.Prefix("e/"), options) {
		requireErrorClass(t, "a feed with the token of another partition", err, client.ErrInvalid)
		break
	}
}

func requireSQLite(t *testing.T) {
	t.Helper()
	if err := exec.Command("python3", "-c", "import sqlite3").Run(); err != nil {
		t.Skipf("the example needs python3 with sqlite3: %v", err)
	}
}

func TestSQLiteExampleIsExactAcrossKills(t *testing.T) {
	t.Parallel()
	requireSQLite(t)
	c := startCluster(t, devcluster.Config{})
	stopWrites, databasePath := c.startExportedWrites(), filepath.Join(t.TempDir(), "changes.db")
	startLoaders := func(flags ...string) (loaders []*exec.Cmd) {
		for _, partition := range []string{"0/2", "1/2"} {
			arguments := []string{"../examples/sqlite/load_changes.py", databasePath, "e/", "--partition", partition}
			loader := c.newClientProcess("python3", append(arguments, flags...)...)
			requireNoError(t, loader.Start())
			loaders = append(loaders, loader)
		}
		return loaders
	}
	listLoaded := func() []string {
		const script = "import sqlite3, sys\n" +
			"for row in sqlite3.connect(sys.argv[1], 60).execute('SELECT key, revision FROM changes'): print(*row)"
		// The table is absent at first.
		output, _ := exec.Command("python3", "-c", script, databasePath).Output()
		return slices.Sorted(strings.SplitSeq(strings.TrimSpace(string(output)), "\n"))
	}
	for _, loader := range startLoaders("--from-cut", "99999999") {
		requireEqual(t, "the end of a loader with a mistyped start", fmt.Sprint(loader.Wait()), "exit status 2")
	}
	loadedCount := 0
	for range 3 {
		loaders, minCount := startLoaders(), loadedCount+20
		waitUntil(t, "further writes are loaded", func() error {
			loadedCount = len(listLoaded())
			if loadedCount < minCount {
				return fmt.Errorf("%d of %d writes are loaded", loadedCount, minCount)
			}
			return nil
		})
		for _, loader := range loaders {
			requireNoError(t, loader.Process.Kill())
			requireEqual(t, "the end of the loader", fmt.Sprint(loader.Wait()), "signal: killed")
		}
	}
	lastCut, expected := stopWrites()
	for _, loader := range startLoaders("--to-cut", lastCut) {
		requireNoError(t, loader.Wait())
	}
	requireEqual(t, "the loaded writes", fmt.Sprint(listLoaded()), fmt.Sprint(expected))

	runLoader := func(fromCut string) error {
		return c.newClientProcess("python3", "../examples/sqlite/load_changes.py", databasePath, "e/",
			"--partition", "0/3", "--from-cut", fromCut, "--to-cut", lastCut).Run()
	}
	requireEqual(t, "the end of another count from an earlier cut", fmt.Sprint(runLoader("1")), "exit status 1")
	requireNoError(t, runLoader(lastCut))
	requireEqual(t, "the writes after the change of the count", fmt.Sprint(listLoaded()), fmt.Sprint(expected))
}

// The cuts of each new cluster are numbered from 1.
func TestSQLiteExampleRefusesAnotherCluster(t *testing.T) {
	t.Parallel()
	requireSQLite(t)
	databasePath := filepath.Join(t.TempDir(), "changes.db")
	runLoader := func(c *testCluster, partition string, toCut uint64) error {
		return c.newClientProcess("python3", "../examples/sqlite/load_changes.py", databasePath, "e/",
			"--partition", partition, "--to-cut", fmt.Sprint(toCut)).Run()
	}
	writeKey := func(c *testCluster) (cutNumber uint64) {
		revision, err := c.client.Put(t.Context(), "e/0", nil)
		requireNoError(t, err)
		cut, err := c.client.WaitForCut(t.Context(), "e/0", revision)
		requireNoError(t, err)
		return cut.Number
	}
	source, other := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	loadedCut := writeKey(source)
	requireNoError(t, runLoader(source, "0/2", loadedCut))
	loaded, err := os.ReadFile(databasePath)
	requireNoError(t, err)
	otherCut := writeKey(other)
	for otherCut <= loadedCut {
		otherCut = writeKey(other)
	}
	for _, partition := range []string{"0/2", "1/2"} {
		requireEqual(t, "the end of the loader of "+partition, fmt.Sprint(runLoader(other, partition, otherCut)), "exit status 1")
	}
	current, err := os.ReadFile(databasePath)
	requireNoError(t, err)
	requireEqual(t, "whether the database is unchanged", slices.Equal(current, loaded), true)
	requireNoError(t, runLoader(source, "0/2", writeKey(source)))
}
