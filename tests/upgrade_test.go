package tests

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// runRequests runs every kind of request on key until ctx ends, and checks each answer.
func runRequests(ctx context.Context, store *client.Client, key string, roundCount *atomic.Int64) error {
	// The requests do not end with ctx, so any error is a failure.
	requestContext := context.WithoutCancel(ctx)
	for expected := int64(1); ctx.Err() == nil; expected++ {
		value, revision, err := store.Increment(requestContext, key, 1)
		if err != nil || value != expected {
			return fmt.Errorf("increment %d of %q returned %d (error %w)", expected, key, value, err)
		}
		if _, err := store.Put(requestContext, key+"/copy", strconv.AppendInt(nil, value, 10)); err != nil {
			return fmt.Errorf("put %d of %q: %w", expected, key, err)
		}
		if row, err := store.Get(requestContext, key); err != nil || row.Revision != revision {
			return fmt.Errorf("get %d of %q returned %+v; expected revision %d (error %w)", expected, key, row, revision, err)
		}
		if expected%16 == 0 {
			cut, err := store.WaitForCut(requestContext, key, revision)
			if err != nil {
				return fmt.Errorf("wait for the cut of %q: %w", key, err)
			}
			for row, err := range store.Scan(requestContext, client.Between(key, key+"\x00"), client.AtCut(cut.Number)) {
				if err != nil || row.Revision != revision {
					return fmt.Errorf("scan %d of %q returned %+v; expected revision %d (error %w)", expected, key, row, revision, err)
				}
			}
		}
		roundCount.Add(1)
	}
	return nil
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	const clientsPerPrefix = 4
	cluster := startCluster(t, devcluster.Config{RegionCount: 2, NoDelay: true, Plan: provision.Plan{CellCount: 6}})
	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	group, ctx := errgroup.WithContext(ctx)
	var roundCount atomic.Int64
	for index, region := range []string{"r00", "r01"} {
		store := cluster.newClient(region)
		for _, prefix := range cluster.listPrefixes("") {
			for number := range clientsPerPrefix {
				group.Go(func() error {
					return runRequests(ctx, store, fmt.Sprintf("%s%d-%d", prefix, index, number), &roundCount)
				})
			}
		}
	}
	waitForRounds := func() {
		target := roundCount.Load() + 500
		waitUntil(t, "requests succeed", func() error {
			if count := roundCount.Load(); count < target && ctx.Err() == nil {
				return fmt.Errorf("%d of %d rounds have ended", count, target)
			}
			return nil
		})
	}
	waitForRounds()
	for _, name := range cluster.listNames() {
		// This is the procedure of docs/runbooks.md.
		cluster.runCommand("node", "safe-to-stop", name, "--wait", "60s").requireExitCode(t, 0)
		requireNoError(t, cluster.StopNode(name))
		waitForRounds()
		cluster.restartNodes(name)
	}
	waitForRounds()
	stopLoad()
	requireNoError(t, group.Wait())
	t.Logf("%d rounds of at least 3 requests", roundCount.Load())
}

func TestLogShowsVersionAndGracefulStop(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{})
	node := cluster.ListNodes()[0]
	requireNoError(t, cluster.StopNode(node.Name))
	log := string(readFile(t, node.LogFile))
	for _, expected := range []string{"msg=starting version=", `msg="stopping gracefully"`} {
		requireEqual(t, "the number of log records with "+expected, strings.Count(log, expected), 1)
	}
}

func TestNodeRefusesNewerData(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{})
	node := cluster.ListNodes()[0]
	writes := cluster.newWriteLog()
	writes.putKeys(cluster.client, cluster.listPrefixes(""), 10)
	cluster.runCommand("rule", "set", "a/", "--retention", "2h").requireExitCode(t, 0)
	waitUntil(t, "the node has saved the changed directory", func() error {
		if paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "data-*/directory")); len(paths) == 0 {
			return fmt.Errorf("there is no such file (error %w)", err)
		}
		return nil
	})
	requireNoError(t, cluster.StopNode(node.Name))
	for _, pattern := range []string{"identity", "data-*/directory", "data-*/wal/manifest", "data-*/groups/1-*/manifest", "data-*/groups/2-*/manifest"} {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
		if err != nil || len(paths) != 1 {
			t.Fatalf("%s matches %q (error %v); expected one file", pattern, paths, err)
		}
		content, err := os.ReadFile(paths[0])
		requireNoError(t, err)
		payload, err := codec.Unseal(content[0], content)
		requireNoError(t, err)
		newer := codec.Seal(content[0]+1, payload)
		requireNoError(t, os.WriteFile(paths[0], newer, 0o600))

		result := runBinary(t, node.Command[1:]...)
		result.requireMessage(t, 1, fmt.Sprintf("%s: unsupported format version: found %d, supported %d", paths[0], content[0]+1, content[0]))
		result.requireMessage(t, 1, "another release of Cutline")
		if after, err := os.ReadFile(paths[0]); err != nil || !bytes.Equal(after, newer) {
			t.Fatalf("the node changed %s (error %v)", paths[0], err)
		}
		requireNoError(t, os.WriteFile(paths[0], content, 0o600))
	}
	// The node has kept its data: it completes a majority with one other node.
	cluster.killNodes(cluster.listNames()[1])
	cluster.restartNodes(node.Name)
	cluster.getStatus()
	writes.requireAllWrites(cluster.client)
}

func TestNodeRefusesNewerPeer(t *testing.T) {
	t.Parallel()
	node := startCluster(t, devcluster.Config{}).ListNodes()[0]
	connection, err := net.Dial("tcp", node.PeerAddress)
	requireNoError(t, err)
	defer connection.Close() //nolint:errcheck // Everything has been read.
	// Every release starts with these bytes: the magic, a frame header and its protocol version.
	payload := []byte{100}
	hello := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32([]byte("CUTL"), 1), ^uint32(1))
	_, err = connection.Write(append(binary.LittleEndian.AppendUint64(hello, xxh3.Hash(payload)), payload...))
	requireNoError(t, cmp.Or(err, connection.SetDeadline(time.Now().Add(waitTimeout))))
	const expected = "dialer has protocol version 100, but the acceptor supports"
	if response, err := io.ReadAll(connection); err != nil || !bytes.Contains(response, []byte(expected)) {
		t.Fatalf("the response is %q (error %v); expected %q and the end of the connection", response, err, expected)
	}
	waitUntil(t, "the node has logged the reason", func() error {
		if log, err := os.ReadFile(node.LogFile); !bytes.Contains(log, []byte(expected)) {
			return fmt.Errorf("%s lacks %q (error %w)", node.LogFile, expected, err)
		}
		return nil
	})
}

func TestNewClusterIsFinalized(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{UsesTLS: true})
	cluster.requireUpgradeStatus(replicaCount, "")
	cluster.runCommand("upgrade", "finalize").requireExitCode(t, 0)
	reader := cluster.newPrincipal("reader", cluster.ListEndpoints(), "", "read")
	requireErrorClass(t, "the finalization by a reader", reader.FinalizeUpgrade(t.Context()), client.ErrPermissionDenied)
}
