package tests

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// v0.1 could store such keys with a put.
func TestRestoreStoresReservedKeysThatNoLeaseHas(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	id := target.grantLease("1h")
	freeKey, leaseKey := cutlinev1.LeaseKeyPrefix+"0123456789abcdef", cutlinev1.LeaseKeyPrefix+id
	for _, key := range []string{"key", freeKey, leaseKey} {
		row := &cutlinev1.Row{Key: []byte(key), Value: []byte("value"), SourceRevision: 1, Version: 1}
		_, err := source.client.WriteRowBatch(t.Context(), cutlinev1.AppendRestoredRow(nil, row), client.RestoreRows(), client.AfterRevision(1))
		requireNoError(t, err)
	}
	target.runCommand("restore", source.createBackup(), "--prefix", "").requireMessage(t, 1, "1 keys under "+cutlinev1.LeaseKeyPrefix+" were omitted")
	target.requireValues(map[string]string{"key": "value", freeKey: "value"})
	target.runCommand("lease", "show", id).requireExitCode(t, 0)
}
