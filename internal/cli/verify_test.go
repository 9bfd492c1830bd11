package cli

import (
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// movingCluster lists n2 as a replica in its status, which comes from the cell, before its directory does.
type movingCluster struct {
	scriptedCluster
	// staleDigestCount is the number of digests of n2 that will still use the earlier directory.
	staleDigestCount atomic.Int32
}

func (c *movingCluster) Digest(
	request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.DigestResponse],
) error {
	err := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "scripted")
	switch {
	case request.Snapshot.GetAsOf() != 0:
		return err
	case request.Replica == "n2" && c.staleDigestCount.Add(-1) >= 0:
		err.Reason = cutlinev1.ErrorReason_ERROR_REASON_NO_SUCH_REPLICA
		return err
	}
	return c.scriptedCluster.Digest(request, stream)
}

func TestVerifyWaitsForDirectoryToListMovedReplica(t *testing.T) {
	for _, test := range []struct {
		commandLine      string
		staleDigestCount int32
		expectedExitCode int
		expectedOutput   string
	}{
		{"verify", 2, exitSuccess, "0 mismatches, 0 unreachable"},
		{"verify --cut 2", 1, exitFailure, "1 mismatches, 0 unreachable"},
		{"verify --timeout 1s", 1000, exitFailure, "0 mismatches, 1 unreachable"},
		{"verify --as-of 2000-01-01T00:00:00Z", 0, exitInvalid, ""},
	} {
		cluster := new(movingCluster)
		cluster.staleDigestCount.Store(test.staleDigestCount)
		startScriptedStore(t, cluster)
		exitCode, stdout, stderr := runCommandLine(t, test.commandLine)
		if exitCode != test.expectedExitCode || !strings.Contains(stdout, test.expectedOutput) {
			t.Errorf("%+v exits with %d and prints\n%s%s", test, exitCode, stdout, stderr)
		}
	}
}
