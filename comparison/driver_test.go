package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const readMostlyPath = "../workloads/read-mostly.json"

func runCommand(t *testing.T, arguments ...string) (output string, err error) {
	var stdout bytes.Buffer
	command := newRootCommand(&stdout, io.Discard)
	command.SetArgs(arguments)
	err = command.ExecuteContext(t.Context())
	return strings.TrimSpace(stdout.String()), err
}

func findFreeAddresses(t *testing.T, count int) (addresses []string) {
	var reservation devcluster.PortReservation
	t.Cleanup(reservation.Release)
	firstPort, err := reservation.ReserveFree(count)
	requireNoError(t, err)
	for index := range count {
		addresses = append(addresses, net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+index)))
	}
	return addresses
}

func TestDragonboatClusterAnswersCorrectly(t *testing.T) {
	const keyCount = 600
	directory, addresses := t.TempDir(), findFreeAddresses(t, 3)
	mergeArguments := []string{"dragonboat", "merge"}
	var nodes errgroup.Group
	for index := range addresses {
		resultPath := filepath.Join(directory, "result-"+strconv.Itoa(index))
		mergeArguments = append(mergeArguments, resultPath)
		nodes.Go(func() error {
			_, err := runCommand(t, "dragonboat", "--raft-addresses", strings.Join(addresses, ","), "--node-index", strconv.Itoa(index),
				"--data-dir", directory, "--groups-per-process", "1", "--workload", readMostlyPath, "--keys", strconv.Itoa(keyCount),
				"--rate", "1000", "--warmup", "0", "--duration", "0.5", "--result-file", resultPath)
			return err
		})
	}
	if err := nodes.Wait(); err != nil {
		t.Fatal(err)
	}
	output, err := runCommand(t, mergeArguments...)
	if err != nil {
		t.Fatal(err)
	}
	var report bench.Report
	if err := json.Unmarshal([]byte(output[strings.LastIndex(output, "\n")+1:]), &report); err != nil {
		t.Fatal(err)
	}
	if report.LoadedKeyCount != keyCount || report.InRegionReads.Count == 0 || report.InRegionWrites.Count == 0 ||
		report.ErrorCount == report.RequestCount || report.WrongAnswerCount != 0 {
		t.Errorf("expected %d loaded keys, reads, writes and no wrong answer, got:\n%s", keyCount, output)
	}
}

func TestUnsupportedWorkloadIsRejected(t *testing.T) {
	_, err := runCommand(t, "etcd", "--workload", "../workloads/control-plane.json")
	if err == nil || !strings.Contains(err.Error(), "only get and put") {
		t.Errorf("error is %v; expected a rejection of the mix", err)
	}
}

func TestRouterKeepsRegionOnItsLeader(t *testing.T) {
	router, groups := newGroupRouter(3, 4, 3), map[int]bool{}
	for index := range 1000 {
		groups[router.findGroup([]byte("bench/r01/"+strconv.Itoa(index)))] = true
	}
	if expected := map[int]bool{1: true, 4: true, 7: true, 10: true}; !reflect.DeepEqual(groups, expected) {
		t.Errorf("groups are %v; expected %v", groups, expected)
	}
}

func TestFillBatch(t *testing.T) {
	const get, put = cutlinev1.OperationType_OPERATION_TYPE_GET, cutlinev1.OperationType_OPERATION_TYPE_PUT
	joinKeys := func(batch []queuedOperation) (keys string) {
		for _, queued := range batch {
			keys += string(queued.operation.Key)
		}
		return keys
	}
	for _, test := range []struct {
		kind                                   cutlinev1.OperationType
		keys, expectedBatch, expectedRemainder string
	}{
		{put, "ab", "ab", ""},
		{put, "abcde", "abcd", ""},
		{put, "abac", "ab", "a"},
		{get, "abac", "abac", ""},
	} {
		queue := make(chan queuedOperation, len(test.keys))
		for _, key := range []byte(test.keys) {
			queue <- queuedOperation{operation: &cutlinev1.Operation{Type: test.kind, Key: []byte{key}}}
		}
		batch, remainder := fillBatch(nil, queue, 4)
		if joinKeys(batch) != test.expectedBatch || joinKeys(remainder) != test.expectedRemainder {
			t.Errorf("%+v: batch is %q and remainder is %q", test, joinKeys(batch), joinKeys(remainder))
		}
	}
}
