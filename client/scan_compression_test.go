package client

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestScanAcceptsCompressedPages(t *testing.T) {
	value := bytes.Repeat([]byte("value"), 50_000)
	node := &fakeNode{}
	node.handleScan = func(_ *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
		accepted := metadata.ValueFromIncomingContext(stream.Context(), cutlinev1.CompressionHeader)
		if !slices.Contains(accepted, cutlinev1.S2Compression) {
			t.Errorf("header %s is %q", cutlinev1.CompressionHeader, accepted)
		}
		page := &cutlinev1.ScanResponse{Rows: []*cutlinev1.Row{{Key: []byte("key"), Value: value}}}
		return stream.SendMsg(cutlinev1.CompressibleMessage{Message: page})
	}
	var values [][]byte
	for row, err := range connectClient(t, startNode(t, node)).Scan(t.Context(), Range{}, AtCut(1)) {
		checkError(t, err, nil)
		values = append(values, row.Value)
	}
	if len(values) != 1 || !bytes.Equal(values[0], value) {
		t.Fatalf("the scan yields %d values, which differ from the one that was sent", len(values))
	}
}
