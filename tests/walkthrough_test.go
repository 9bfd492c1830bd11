package tests

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// walkthrough runs the commands of docs/walkthrough.md in their order.
type walkthrough struct {
	*testCluster
	// commands are those that have not run yet.
	commands []string
	// replacements holds pairs of an example value and the value of this run.
	replacements []string
}

func (w *walkthrough) setValue(example string, actual any) {
	w.replacements = append(w.replacements, example, fmt.Sprint(actual))
}

// takeCommand returns the arguments of the next command, which must start with prefix.
func (w *walkthrough) takeCommand(prefix string) []string {
	w.t.Helper()
	if len(w.commands) == 0 || !strings.HasPrefix(w.commands[0], prefix) {
		w.t.Fatalf("the remaining commands are %q; expected one that starts with %q", w.commands, prefix)
	}
	command := w.commands[0]
	w.commands = w.commands[1:]
	return strings.Fields(strings.NewReplacer(w.replacements...).Replace(command))
}

func (w *walkthrough) runNext(prefix string) commandResult {
	w.t.Helper()
	return w.runCommand(w.takeCommand(prefix)...)
}

func (w *walkthrough) putKey(key, value string) (revision int64) {
	return getInteger(w.t, w.runCommand("put", key, value).parseObject(w.t), "revision")
}

func (w *walkthrough) waitForCut(key string, revision int64) int64 {
	return getInteger(w.t, w.runCommand("cut", "wait", key, fmt.Sprint(revision)).parseObject(w.t), "cut")
}

// applyLines applies the rows and the changes among lines to state, and returns it.
func applyLines(t *testing.T, state map[string]string, lines ...jsonObject) map[string]string {
	for _, line := range lines {
		if key, hasKey := line["key"].(string); hasKey && line["type"] == "delete" {
			delete(state, key)
		} else if hasKey {
			state[key] = getField[string](t, line, "value")
		}
	}
	return state
}

func requireState(t *testing.T, description string, lines []jsonObject, expected map[string]string) {
	t.Helper()
	if state := applyLines(t, map[string]string{}, lines...); !maps.Equal(state, expected) {
		t.Fatalf("%s is %v; expected %v", description, state, expected)
	}
}

// readPageCommands returns the lines of a page in docs that start with "cutline ", without that word.
func readPageCommands(t *testing.T, name string) (commands []string) {
	page, err := os.ReadFile("../docs/" + name)
	requireNoError(t, err)
	for line := range strings.Lines(string(page)) {
		if command, isCommand := strings.CutPrefix(line, "cutline "); isCommand {
			commands = append(commands, command)
		}
	}
	return commands
}

func TestWalkthrough(t *testing.T) {
	t.Parallel()
	w := &walkthrough{testCluster: startCluster(t, devcluster.Config{RegionCount: 3, Plan: provision.Plan{Retention: 3 * time.Second}})}
	w.commands = readPageCommands(t, "walkthrough.md")
	w.runAudit()
	w.runBilling()
	w.runPolicyCache()
	requireEqual(t, "the number of commands that did not run", len(w.commands), 0)
}

func (w *walkthrough) runAudit() {
	t := w.t
	w.runNext("rule set").requireExitCode(t, 0)
	w.putKey("vm/1", "host-1")
	w.putKey("policy/acme/reader", "bob")
	auditedCut := w.waitForCut("policy/acme/admin", w.putKey("policy/acme/admin", "alice"))
	w.putKey("policy/acme/admin", "mallory")
	w.runCommand("delete", "policy/acme/admin").requireExitCode(t, 0)
	laterCut := w.waitForCut("policy/acme/owner", w.putKey("policy/acme/owner", "carol"))
	w.setValue("88412", auditedCut)
	w.setValue("90000", laterCut)
	w.waitForExpiry("vm/", "--cut", fmt.Sprint(laterCut))

	audited := w.runNext("scan policy/").parseLines(t)
	requireState(t, "the audited state", audited, map[string]string{"policy/acme/admin": "alice", "policy/acme/reader": "bob"})
	w.runNext("scan vm/").requireExitCode(t, 7)
	later := applyLines(t, map[string]string{}, w.runCommand("scan", "policy/", "--cut", fmt.Sprint(laterCut)).parseLines(t)...)
	requireEqual(t, "the number of later policies", len(later), 2)
	requireState(t, "the audited state with the changes", slices.Concat(audited, w.runNext("changes").parseLines(t)), later)
	var versions []string
	for _, line := range w.runNext("history").parseLines(t) {
		versions = append(versions, fmt.Sprint(line["type"], " ", line["value"]))
	}
	requireEqual(t, "the history", strings.Join(versions, ","), "put alice,put mallory,delete ")
	w.runNext("pin create audit").requireExitCode(t, 0)
}

func (w *walkthrough) waitForExpiry(scanArguments ...string) {
	waitUntil(w.t, "the default retention has passed", func() error {
		if result := w.runCommand(append([]string{"scan"}, scanArguments...)...); result.exitCode != 7 {
			return fmt.Errorf("%v", result)
		}
		return nil
	})
}

func (w *walkthrough) runBilling() {
	t := w.t
	midnight := time.UnixMicro(w.putKey("usage/acme", "january")).Add(2 * time.Second)
	w.setValue("2030-02-01T00:00:00Z", midnight.UTC().Format(time.RFC3339Nano))
	w.runNext("pin create close").requireExitCode(t, 0)
	time.Sleep(time.Until(midnight))
	revision := getInteger(t, w.runCommand("put", "usage/acme", "february", "--after-revision", fmt.Sprint(midnight.UnixMicro())).parseObject(t), "revision")
	w.waitForExpiry("usage/", "--as-of", fmt.Sprint(revision))
	requireState(t, "the closed month", w.runNext("scan usage/").parseLines(t), map[string]string{"usage/acme": "january"})
	w.runNext("pin schedule create").requireExitCode(t, 0)
}

func (w *walkthrough) runPolicyCache() {
	t := w.t
	// Without a placement rule, policy/ lives in r00.
	requireNoError(t, w.Partition("r00"))
	regionArguments := w.listClientArguments("r00")
	runInRegion := func(arguments ...string) commandResult {
		return runBinary(t, slices.Concat(regionArguments, arguments)...)
	}
	w.setValue("1893456000000000", getInteger(t, runInRegion("put", "policy/acme/reader", "dave").parseObject(t), "revision"))
	runInRegion("put", "policy/acme/writer", "erin").requireExitCode(t, 0)
	lines := runInRegion(w.takeCommand("scan policy/")...).parseLines(t)
	requireState(t, "the loaded state", lines, map[string]string{"policy/acme/owner": "carol", "policy/acme/reader": "dave"})

	watch := w.startStream(regionArguments, w.takeCommand("watch")...)
	revision := getInteger(t, runInRegion("delete", "policy/acme/owner").parseObject(t), "revision")
	lines = append(lines, watch.readThroughRevision(revision)...)
	watch.interruptCommand()
	w.setValue("TOKEN", lines[len(lines)-1]["resume_token"])
	revision = getInteger(t, runInRegion("put", "policy/acme/reader", "frank").parseObject(t), "revision")
	resumed := w.startStream(regionArguments, w.takeCommand("watch")...).readThroughRevision(revision)
	requireEqual(t, "the number of writes after the token", len(selectChanges(resumed)), 1)
	requireState(t, "the cache", append(lines, resumed...), map[string]string{"policy/acme/reader": "frank", "policy/acme/writer": "erin"})
	runInRegion("cut", "wait", "policy/acme/reader", fmt.Sprint(revision), "--timeout", "1s").requireExitCode(t, 5)
}
