package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	outageValueBytes = 64 << 10
	// outageKeyCount values are 300 MiB, which exceeds the log that a leader retains for one cell.
	outageKeyCount = 4800
)

var receivedBytesPattern = regexp.MustCompile(`bytes_received:(\d+)`)

// measureLongOutage loads one cell, and overwrites each key while a follower is down. It reports what the follower
// receives until it is safe to stop another node.
func measureLongOutage(ctx context.Context, e *environment) (string, error) {
	e.cellCount, e.retention = 1, time.Hour
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	var follower, leader devcluster.Node
	for _, node := range e.cluster.ListNodes() {
		if node.Name == e.status.Cells[0].Leader {
			leader = node
		} else {
			follower = node
		}
	}
	if err := e.writeOutageKeys(ctx, 0); err != nil {
		return "", err
	}
	if err := e.cluster.KillNode(follower.Name); err != nil {
		return "", err
	}
	if err := e.writeOutageKeys(ctx, cmp.Or(e.downtime, 5*time.Minute)); err != nil {
		return "", err
	}
	start := time.Now()
	if err := e.cluster.RestartNode(follower.Name); err != nil {
		return "", err
	}
	if err := e.waitUntilSafeToStop(ctx, leader.Name); err != nil {
		return "", err
	}
	seconds := time.Since(start).Seconds()
	for _, node := range e.cluster.ListNodes() {
		if node.Name == follower.Name {
			follower = node
		}
	}
	receivedBytes, receivedErr := readReceivedBytes(ctx, follower.PID)
	status, statusErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", follower.PID))
	peakKiB, peakErr := devcluster.ParseField(status, "VmHWM:")
	log, logErr := os.ReadFile(follower.LogFile)
	if err := errors.Join(receivedErr, statusErr, peakErr, logErr); err != nil {
		return "", err
	}
	const missedBytes = outageKeyCount * outageValueBytes
	return fmt.Sprintf("missed_mib=%d received_mib=%.0f received_per_missed=%.2f catch_up_s=%.1f copies=%d peak_mib=%.0f",
		missedBytes>>20, receivedBytes/(1<<20), receivedBytes/missedBytes, seconds,
		strings.Count(string(log), "installed a copied checkpoint"), peakKiB/1024), nil
}

// writeOutageKeys writes each key once, evenly over duration.
func (e *environment) writeOutageKeys(ctx context.Context, duration time.Duration) error {
	value, start := buildValue(outageValueBytes), time.Now()
	for index := 0; index < outageKeyCount; {
		sleepUntil(ctx, start.Add(duration*time.Duration(index)/outageKeyCount))
		_, err := e.client.Put(ctx, fmt.Sprintf("outage/%05d", index), value)
		if err == nil {
			index++
		} else if !errors.Is(err, client.ErrRefused) || !sleepUntil(ctx, time.Now().Add(pollInterval)) {
			return err
		}
	}
	return nil
}

// readReceivedBytes returns what the open TCP connections of a process have received.
func readReceivedBytes(ctx context.Context, pid int) (byteCount float64, err error) {
	sockets, err := exec.CommandContext(ctx, "ss", "--tcp", "--info", "--numeric", "--processes", "--oneline").Output()
	if err != nil {
		return 0, fmt.Errorf("list the sockets with ss: %w", err)
	}
	for line := range strings.Lines(string(sockets)) {
		if match := receivedBytesPattern.FindStringSubmatch(line); match != nil && strings.Contains(line, fmt.Sprintf("pid=%d,", pid)) {
			count, _ := strconv.ParseFloat(match[1], 64) // The pattern admits only digits.
			byteCount += count
		}
	}
	return byteCount, nil
}
