package tests

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// stoppedFlagPattern matches the end of the command that a refused recovery prints.
var stoppedFlagPattern = regexp.MustCompile(`--accept-data-loss --stopped (\S+)\n$`)

// recoverGroups runs `recover --accept-data-loss` with the nodes that it asks for, and records its result for recordAndVerify.
func (c *testCluster) recoverGroups(arguments ...string) []jsonObject {
	c.t.Helper()
	call := checker.Timestamp(time.Now().UnixNano())
	result := c.runCommand(append([]string{"recover", "--accept-data-loss"}, arguments...)...)
	if match := stoppedFlagPattern.FindStringSubmatch(result.stderr); match != nil {
		result.requireExitCode(c.t, 4)
		call = checker.Timestamp(time.Now().UnixNano())
		result = c.runCommand(append([]string{"recover", "--accept-data-loss", "--stopped", match[1]}, arguments...)...)
	}
	groups := result.requireExitCode(c.t, 0).parseLines(c.t)
	response := new(cutlinev1.RecoverResponse)
	for _, group := range groups {
		requireEqual(c.t, "state", getField[string](c.t, group, "state"), "recovered")
		response.Groups = append(response.Groups, &cutlinev1.GroupRecovery{
			Start: []byte(getField[string](c.t, group, "start")), End: []byte(getField[string](c.t, group, "end")),
			LostAfter: getInteger(c.t, group, "lost_after"), LostThrough: getInteger(c.t, group, "lost_through"),
		})
	}
	c.recoveries.RecordRecovery(response, arguments[0] == "--root", call)
	return groups
}

func TestMirroredRegionIsRecoveredAndReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 3, Plan: provision.Plan{CellCount: 6}})
	c.runCommand("rule", "set", "r02/", "--mirror", "r01", "--wait").requireExitCode(t, 0)
	lostNames := c.listNames()[6:]
	c.recordAndVerify(1, func() {
		c.runCommand("put", "r02/kept", "value").requireExitCode(t, 0)
		keptCut := fmt.Sprint(c.waitForCompleteCut().GetCut())
		c.runCommand("recover", "--prefix", "r02/", "--accept-data-loss").requireExitCode(t, 4)

		requireNoError(t, c.Partition("r02"))
		lostRevision, err := c.newClient("r02").Put(t.Context(), "r02/lost", []byte("value"))
		requireNoError(t, err)
		c.killNodes(lostNames...)
		requireNoError(t, c.Heal())
		c.runCommand("get", "r02/kept", "--cut", keptCut).requireExitCode(t, 0)
		stoppedNames := strings.Join(lostNames, ",")
		for _, named := range []string{lostNames[0], stoppedNames + "," + c.listNames()[0]} {
			refusal := c.runCommand("recover", "--prefix", "r02/", "--accept-data-loss", "--stopped", named).requireExitCode(t, 4)
			if !strings.HasSuffix(refusal.stderr, " --accept-data-loss --stopped "+stoppedNames+"\n") ||
				!strings.Contains(refusal.stderr, " --prefix r02/") {
				t.Fatalf("the refusal of --stopped %s lacks the command: %v", named, refusal)
			}
		}
		for _, planned := range c.runCommand("recover", "--prefix", "r02/").requireExitCode(t, 0).parseLines(t) {
			requireEqual(t, "state", getField[string](t, planned, "state"), "planned")
		}

		var recovered jsonObject
		for _, group := range c.recoverGroups("--prefix", "r02/") {
			if getField[string](t, group, "start") <= "r02/lost" {
				recovered = group
			}
		}
		c.runCommand("put", "r02/new", "value").requireExitCode(t, 0)
		c.runCommand("get", "r02/kept", "--cut", keptCut).requireExitCode(t, 0)
		_, err = c.client.Digest(t.Context(), client.Prefix("r02/lost"), client.AsOf(lostRevision))
		if !errors.Is(err, client.ErrExpired) || !strings.Contains(err.Error(), "lost interval") {
			t.Fatalf("a read at the lost revision returned %v", err)
		}

		c.restartNodes(lostNames...)
		waitUntil(t, "a fenced replica has the lost write", func() error {
			return c.checkFencedKey(lostNames, recovered, "r02/lost")
		})
		_, err = c.newClient("r02").Get(t.Context(), "r02/new")
		requireNoError(t, err)
	})
}

// checkFencedKey returns nil if `inspect` shows a write of key in the lost interval of recovered on one of names.
func (c *testCluster) checkFencedKey(names []string, recovered jsonObject, key string) error {
	pattern := fmt.Sprintf("data-*/fenced/%d-*", getInteger(c.t, recovered, "id"))
	afterRevision := fmt.Sprint(getInteger(c.t, recovered, "lost_after"))
	for _, name := range names {
		paths, err := filepath.Glob(filepath.Join(c.getNode(name).DataDirectory, pattern))
		requireNoError(c.t, err)
		for _, path := range paths {
			result := c.runCommand("inspect", path, "--after-revision", afterRevision).requireExitCode(c.t, 0)
			if strings.Contains(result.stdout, key) && strings.Contains(c.runCommand("inspect", path).stdout, key) {
				return nil
			}
		}
	}
	return fmt.Errorf("no directory %s has key %q", pattern, key)
}

func TestLastDiskRecoversRootAndCells(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	operator := c.newPrincipal("operator", c.ListEndpoints(), "dns/", "admin")
	lostNames := c.listNames()[:2]
	c.recordAndVerify(1, func() {
		c.runCommand("put", "kept", "value").requireExitCode(t, 0)
		c.waitUntilReplicated()
		c.killNodes(lostNames...)
		for _, name := range lostNames {
			c.replaceDataDirectory(name, "")
		}
		c.restartNodes(lostNames...)
		if result := operator.runCommand("recover", "--root"); !strings.Contains(result.stderr, "permission") {
			t.Fatalf("the administrator of one prefix may recover the root: %v", result)
		}
		c.recoverGroups("--root")
		// The source is the only node that has survived.
		c.recoveries.Recoveries[0].KnownAt = checker.Timestamp(time.Now().UnixNano())
		c.recoverGroups("--prefix", "")
		c.runCommand("get", "kept").requireExitCode(t, 0)
		c.waitUntilReplicated()
	})
}

// The mirror in r01 gives up the child, so only region r02 and the mirror in r00, which misses the split, have its keys.
func TestChildIsRecoveredFromStaleMirrorOfItsParent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 3, Plan: provision.Plan{CellCount: 3}})
	c.runCommand("rule", "set", "r02/", "--mirror", "r00,r01", "--wait").requireExitCode(t, 0)
	staleNames, lostNames := c.listNames()[:3], c.listNames()[6:]
	c.runCommand("put", "r02/child/key", "value").requireExitCode(t, 0)
	c.waitForCompleteCut()
	c.waitUntilReplicated()
	c.killNodes(staleNames...)
	c.runCommand("rule", "set", "r02/child/", "--mirror", "r00").requireExitCode(t, 0)
	waitUntil(t, "region r01 has no mirror of the child", func() error {
		status, err := c.newClient("r01").GetStatus(t.Context())
		for _, cell := range status.GetCells() {
			if string(cell.Start) == "r02/child/" && len(cell.Mirrors) == 1 && cell.Mirrors[0].Region == "r00" {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the cells are %v", status.GetCells()))
	})
	revision, err := c.client.Put(t.Context(), "r02/a", []byte("value"))
	requireNoError(t, err)
	waitUntil(t, "the mirror in r01 has the write", func() error {
		status, err := c.newClient("r01").GetStatus(t.Context())
		for _, cell := range status.GetCells() {
			for _, mirror := range cell.Mirrors {
				isParent := string(cell.End) == "r02/child/" && mirror.Region == "r01" && mirror.LagMs != nil
				if isParent && time.Since(time.UnixMicro(revision)).Milliseconds() > int64(*mirror.LagMs)+1000 {
					return nil
				}
			}
		}
		return errors.Join(err, fmt.Errorf("the cells are %v", status.GetCells()))
	})
	c.killNodes(lostNames...)
	c.restartNodes(staleNames...)
	waitUntil(t, "the root has a majority", func() error {
		_, err := c.newClient("r01").ListPins(t.Context())
		return err
	})
	for _, group := range c.recoverGroups("--prefix", "r02/") {
		if getField[string](t, group, "start") == "r02/child/" && !slices.Contains(staleNames, getField[string](t, group, "source")) {
			t.Fatalf("the child has the recovery %v; expected a source in r00", group)
		}
	}
	for _, key := range []string{"r02/a", "r02/child/key"} {
		c.runCommand("get", key).requireExitCode(t, 0)
		c.runCommand("put", key, "new").requireExitCode(t, 0)
	}
}
