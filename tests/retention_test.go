package tests

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestRulesPinsAndHoldsKeepTheirKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{Plan: provision.Plan{CellCount: 1, Retention: 4 * time.Second}})
	c.runCommand("rule", "set", "policy/", "--retention", "720h").requireExitCode(t, 0)
	prefixes := []string{"hold/", "policy/", "usage/", "vm/"}
	putAll := func(value string) (revision int64) {
		for _, prefix := range prefixes {
			var err error
			revision, err = c.client.Put(t.Context(), prefix+"key", []byte(value))
			requireNoError(t, err)
		}
		return revision
	}
	cut, err := c.client.WaitForCut(t.Context(), "vm/key", putAll("old"))
	requireNoError(t, err)
	number := fmt.Sprint(cut.Number)
	hold, err := c.client.HoldSnapshot(t.Context(), client.Prefix("hold/"), client.AtCut(cut.Number))
	requireNoError(t, err)
	closing := time.Now().Add(2 * time.Second)
	pin := c.runCommand("pin", "create", "close", "--as-of", closing.Format(time.RFC3339Nano), "--prefix", "usage/", "--ttl", "1h").parseObject(t)
	requireEqual(t, "the end of the pin", getField[string](t, pin, "end"), "usage0")
	time.Sleep(time.Until(closing.Add(500 * time.Millisecond)))
	lastRevision := putAll("new")
	waitUntilExpired := func(key string, snapshot client.Snapshot) {
		waitUntil(t, fmt.Sprintf("%s has expired at %v", key, snapshot), func() error {
			if _, err := c.client.Get(t.Context(), key, client.AtSnapshot(snapshot)); !errors.Is(err, client.ErrExpired) {
				return fmt.Errorf("the error is %w", err)
			}
			return nil
		})
	}
	waitUntilExpired("vm/key", client.AsOf(lastRevision))
	for _, arguments := range [][]string{{"policy/", "--cut", number}, {"hold/", "--cut", number}, {"usage/", "--pin", "close"}} {
		row := c.runCommand(append([]string{"scan"}, arguments...)...).parseObject(t)
		requireEqual(t, fmt.Sprint("the value of ", arguments), getField[string](t, row, "value"), "old")
	}
	c.runCommand("scan", "vm/", "--pin", "close").requireExitCode(t, 2)
	c.runCommand("pin", "create", "audit", "--cut", number).requireExitCode(t, 7)
	c.runCommand("pin", "create", "audit", "--cut", number, "--prefix", "policy/").requireExitCode(t, 0)
	c.runCommand("verify", "--pin", "close").requireExitCode(t, 0)
	c.runCommand("verify", "--cut", number, "--prefix", "policy/").requireExitCode(t, 0)
	pins, unreachableNodes, err := c.client.MeasurePins(t.Context())
	if requireNoError(t, err); len(pins) != 3 || !pins[2].IsTemporary || pins[2].Keys != client.Prefix("hold/") || len(unreachableNodes) > 0 {
		t.Fatalf("the pins are %+v, without the nodes %v", pins, unreachableNodes)
	}
	hold.Release()
	waitUntilExpired("hold/key", hold.Snapshot)
}

func TestPinScheduleCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	create := []string{"pin", "schedule", "create", "close", "--every", "month", "--ttl", "8760h", "--prefix", "usage/", "--time-zone", "Asia/Tokyo"}
	for _, invalid := range [][]string{{"--every", "week"}, {"--ttl", "0s"}, {"--time-zone", "Mars/Olympus"}, {"--time-zone", "../../etc/passwd"}} {
		c.runCommand(slices.Concat(create, invalid)...).requireExitCode(t, 2)
	}
	c.runCommand(create...).requireExitCode(t, 0)
	c.runCommand(create...).requireExitCode(t, 4)
	requireEqual(t, "the period", getField[string](t, c.runCommand("pin", "schedule", "list").parseObject(t), "every"), "month")
	schedules, err := c.client.ListPinSchedules(t.Context())
	requireNoError(t, err)
	next := time.UnixMicro(schedules[0].NextTime).In(time.FixedZone("", 9*3600))
	if wait := time.Until(next); wait < -time.Minute || wait > 31*24*time.Hour {
		t.Fatalf("the next pin is at %v", next)
	}
	requireEqual(t, "the pin", getField[string](t, c.runCommand("pin", "list").parseObject(t), "name"), "close@"+next.Format("2006-01")+"-01T00:00:00+09:00")
	c.runCommand("pin", "schedule", "delete", "close").requireExitCode(t, 0)
	c.runCommand("pin", "schedule", "delete", "close").requireExitCode(t, 3)
	requireEqual(t, "the number of pins", len(c.runCommand("pin", "list").parseLines(t)), 0)
}

func TestHoldKeepsViewOfItsCut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	for _, requested := range []client.Snapshot{client.LatestCut(), client.LatestCut().AsReported()} {
		hold, err := c.client.HoldSnapshot(t.Context(), client.Range{}, requested)
		requireNoError(t, err)
		requireEqual(t, "whether the hold has the reported view", hold.Snapshot.IsAsReported(), requested.IsAsReported())
		hold.Release()
	}
}
