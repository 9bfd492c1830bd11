package client

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestScanWaitsForItsTurnUnderRateLimitBeyondTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 4 * time.Second
	admittedAt := time.Now().Add(timeout * 3 / 2)
	node := startNode(t, &fakeNode{handleScan: func(_ *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
		if time.Now().After(admittedAt) {
			return stream.Send(&cutlinev1.ScanResponse{Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: 1}}})
		}
		refusal := newUnavailable("the share of the principal is full")
		refusal.Reason = cutlinev1.ErrorReason_ERROR_REASON_UNREAD_STREAMS
		refusal.RetryAfterMs = 1
		return refusal
	}})
	c := connectConfiguredClient(t, Config{Timeout: timeout}, node)
	_, err := collectRows(c.Scan(t.Context(), Prefix(""), AtCut(1)))
	checkError(t, err, nil)
}

func TestScanOutwaitsRunningEtcdDeletion(t *testing.T) {
	t.Parallel()
	const timeout = 4 * time.Second
	endsAt := time.Now().Add(timeout * 3 / 2)
	node := startNode(t, &fakeNode{handleScan: func(_ *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
		if time.Now().After(endsAt) {
			return stream.Send(&cutlinev1.ScanResponse{Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: 1}}})
		}
		refusal := newUnavailable("the key awaits the last step of a large etcd deletion")
		refusal.Reason = cutlinev1.ErrorReason_ERROR_REASON_ETCD_DELETION_RUNNING
		return refusal
	}})
	c := connectConfiguredClient(t, Config{Timeout: timeout}, node)
	_, err := collectRows(c.Scan(t.Context(), Prefix(""), AtCut(1)))
	checkError(t, err, nil)
}
