package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func newTestOptions(t *testing.T) Options {
	return Options{Name: "node", Region: "r00", Zone: "z0", DataDirectory: t.TempDir(), Listen: "127.0.0.1:7400", PeerListen: "localhost:7401"}
}

func requireInvalid(t *testing.T, err error, expected string) {
	t.Helper()
	if typed := cutlinev1.FindError(err); typed.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_INVALID || !strings.Contains(typed.Message, expected) {
		t.Errorf("error is %v, expected INVALID with %q", err, expected)
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		"--zone is required":           func(o *Options) { o.Zone = "" },
		"must not be negative":         func(o *Options) { o.MemoryBudgetBytes = -1 },
		"is not HOST:PORT":             func(o *Options) { o.Listen = "7400" },
		`--peer-listen ":7401" is not`: func(o *Options) { o.PeerListen = ":7401" },
		"needs --insecure":             func(o *Options) { o.MetricsListen = "0.0.0.0:7402" },
		"--advertise-host":             func(o *Options) { o.Listen, o.Insecure = "0.0.0.0:7400", true },
		"give a port":                  func(o *Options) { o.PeerListen = "127.0.0.1:0" },
	} {
		options := newTestOptions(t)
		change(&options)
		_, err := options.getIdentity()
		requireInvalid(t, err, expected)
	}
}

func TestAdvertiseHostReplacesBothHosts(t *testing.T) {
	options := newTestOptions(t)
	options.AdvertiseHost = "::1"
	if identity, err := options.getIdentity(); err != nil || identity.ClientAddress != "[::1]:7400" || identity.PeerAddress != "[::1]:7401" {
		t.Fatalf("identity is %v, error %v", identity, err)
	}
}

func TestFileIdentitySurvivesRenameButNotCopy(t *testing.T) {
	original, renamed := filepath.Join(t.TempDir(), "marker"), filepath.Join(t.TempDir(), "marker")
	getIdentityAfter := func(err error, path string) (identity string) {
		if err == nil {
			identity, err = getFileIdentity(path)
		}
		if err != nil {
			t.Fatal(err)
		}
		return identity
	}
	first := getIdentityAfter(os.WriteFile(original, nil, 0o600), original)
	moved := getIdentityAfter(os.Rename(original, renamed), renamed)
	if copied := getIdentityAfter(os.WriteFile(original, nil, 0o600), original); moved != first || copied == first {
		t.Fatalf("identity %s became %s by a rename and %s by a copy", first, moved, copied)
	}
}

func TestBootstrapAcceptsOneDirectory(t *testing.T) {
	disk, err := node.OpenDisk(node.DiskConfig{
		FS: memoryfs.New(), Path: "/data", GetFileIdentity: func(path string) (string, error) { return path, nil }, Random: newRandom(), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	enrollment := newEnrollment(&instance{identity: &cutlinev1.NodeIdentity{Name: "node"}, disk: disk})
	encodeDirectory := func(clusterID, diskID string) []byte {
		membership := directory.Membership{Generation: 1, Voters: []directory.ReplicaID{directory.NewReplicaID(1, 1)}}
		return (&directory.Directory{
			ClusterID: clusterID, Version: directory.InitialVersion, Retention: time.Hour, Root: membership,
			Nodes: []directory.Node{{ID: 1, Name: "node", DiskID: diskID}}, Cells: []directory.Cell{{ID: 2, Membership: membership}},
		}).Encode()
	}
	requireInvalid(t, enrollment.Bootstrap(nil), "format version")
	requireInvalid(t, enrollment.Bootstrap(encodeDirectory("first", "other")), "no node with the disk")
	var callers sync.WaitGroup
	for range 3 {
		callers.Go(func() {
			if err := enrollment.Bootstrap(encodeDirectory("first", enrollment.diskID)); err != nil {
				t.Errorf("a repeated bootstrap failed: %v", err)
			}
		})
	}
	callers.Wait()
	requireInvalid(t, enrollment.Bootstrap(encodeDirectory("second", enrollment.diskID)), "already belongs to a cluster")
	if clusterID := enrollment.DescribeNode().ClusterId; clusterID != "first" {
		t.Errorf("cluster ID is %q, expected \"first\"", clusterID)
	}
}
