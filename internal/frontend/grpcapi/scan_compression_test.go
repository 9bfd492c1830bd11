package grpcapi

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/tools/workload"
)

// meteredListener counts the bytes that a server sends, and reports clientIP as the address of each client.
type meteredListener struct {
	net.Listener
	clientIP  string
	sentBytes atomic.Int64
}

type meteredConn struct {
	net.Conn
	listener *meteredListener
}

func (l *meteredListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return meteredConn{connection, l}, err
}

func (c meteredConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.listener.clientIP)} }

func (c meteredConn) Write(data []byte) (int, error) {
	c.listener.sentBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func TestScanIsCompressedOnlyForRemoteClientsThatAcceptIt(t *testing.T) {
	for name, test := range map[string]struct {
		clientIP, accepted string
		isCompressed       bool
	}{
		"remote":            {"192.0.2.1", cutlinev1.S2Compression, true},
		"loopback":          {"127.0.0.1", cutlinev1.S2Compression, false},
		"no header":         {"192.0.2.1", "", false},
		"unknown algorithm": {"192.0.2.1", "zstd", false},
	} {
		t.Run(name, func(t *testing.T) {
			expected := &cutlinev1.ScanResponse{Snapshot: new(fakeScan).GetSnapshot()}
			for index := range 1000 {
				row := &cutlinev1.Row{Key: fmt.Append(nil, index), Value: fmt.Appendf(nil, "%0200d", index)}
				expected.Rows = append(expected.Rows, row)
			}
			server := startServer(t, &fakeBackend{pages: []*replica.Page{{Rows: proto.CloneOf(expected).Rows}}})
			loopback, err := net.Listen("tcp", "127.0.0.1:0")
			checkSuccess(t, err)
			listener := &meteredListener{Listener: loopback, clientIP: test.clientIP}
			go func() { _ = server.grpcServer.Serve(listener) }()
			channel, err := grpc.NewClient("passthrough:///"+loopback.Addr().String(),
				grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
			checkSuccess(t, err)
			t.Cleanup(func() { checkSuccess(t, channel.Close()) })

			ctx := t.Context()
			if test.accepted != "" {
				ctx = metadata.AppendToOutgoingContext(ctx, cutlinev1.CompressionHeader, test.accepted)
			}
			codec := grpc.ForceCodecV2(cutlinev1.Codec{})
			scan, err := cutlinev1.NewStoreClient(channel).Scan(ctx, &cutlinev1.ScanRequest{}, codec)
			checkSuccess(t, err)
			actual := new(cutlinev1.ScanResponse)
			checkSuccess(t, scan.RecvMsg(cutlinev1.CompressibleMessage{Message: actual}))
			if !proto.Equal(actual, expected) {
				t.Errorf("the received page of %d rows differs from the sent one", len(actual.Rows))
			}
			if sentBytes := int(listener.sentBytes.Load()); (sentBytes < expected.SizeVT()/2) != test.isCompressed {
				t.Errorf("the server sent %d bytes for a page of %d", sentBytes, expected.SizeVT())
			}
		})
	}
}

func TestScanIsNotCompressedUnderTLS(t *testing.T) {
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(cutlinev1.CompressionHeader, cutlinev1.S2Compression))
	call := &grpc.StreamServerInfo{FullMethod: cutlinev1.Store_Scan_FullMethodName}
	for _, server := range []*Server{startServer(t, &fakeBackend{}).Server, startGuardedServer(t, &fakeBackend{}).Server} {
		checkSuccess(t, server.compressScans(nil, noopStream{ctx: ctx}, call, func(_ any, stream grpc.ServerStream) error {
			if _, isCompressing := stream.(compressingStream); isCompressing != (server.guard == nil) {
				t.Errorf("compression is %t, and TLS %t", isCompressing, server.guard != nil)
			}
			return nil
		}))
	}
}

// buildWorkloadPage returns the first page of keys, with revisions that are spread over 10 minutes.
func buildWorkloadPage(keys *workload.KeySet) *cutlinev1.ScanResponse {
	var rows []*cutlinev1.Row
	for index := range keys.LoadedCount {
		key := keys.AppendKey(nil, 0, index)
		revision := 1<<50 + int64(index*2654435761%600_000_000)
		value := keys.AppendInitialValue(nil, key, 0, index)
		row := &cutlinev1.Row{Key: key, Value: value, Revision: revision, CreateRevision: revision, Version: 1}
		rows = append(rows, row)
	}
	slices.SortFunc(rows, func(left, right *cutlinev1.Row) int { return bytes.Compare(left.Key, right.Key) })
	rowCount := 0
	for size := 0; size < cutlinev1.PageBytes; rowCount++ {
		size += rows[rowCount].SizeVT()
	}
	return proto.CloneOf(&cutlinev1.ScanResponse{Rows: rows[:rowCount]})
}

// BenchmarkScanPage encodes and decodes a page of each class of the control-plane workload.
func BenchmarkScanPage(b *testing.B) {
	definition, err := workload.Load("../../../workloads/control-plane.json")
	checkSuccess(b, err)
	definition.KeyCount = 3_000_000
	dataset, err := workload.NewDataset(definition)
	checkSuccess(b, err)
	measureClass := func(name string, keys *workload.KeySet) {
		page := buildWorkloadPage(keys)
		measurePage(b, name+"/plain", page, len(page.Rows))
		measurePage(b, name+"/compressed", cutlinev1.CompressibleMessage{Message: page}, len(page.Rows))
	}
	for _, keys := range dataset.KeySets {
		name, _, _ := strings.Cut(keys.KeyTemplate, "/")
		measureClass(name, keys)
	}
	dataset.KeySets[2].Value.CompressibleShare = 0
	measureClass("random", dataset.KeySets[2])
}

type receiveFunction func(message any) error

func (f receiveFunction) RecvMsg(message any) error { return f(message) }

func measurePage(b *testing.B, name string, page any, rowCount int) {
	var codec cutlinev1.Codec
	encoded, err := codec.Marshal(page)
	checkSuccess(b, err)
	b.Run(name+"/encode", func(b *testing.B) {
		for b.Loop() {
			data, err := codec.Marshal(page)
			checkSuccess(b, err)
			data.Free()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
		b.ReportMetric(float64(encoded.Len())/float64(rowCount), "bytes/row")
	})
	stream := receiveFunction(func(message any) error {
		return codec.Unmarshal(encoded, cutlinev1.CompressibleMessage{Message: message})
	})
	b.Run(name+"/decode", func(b *testing.B) {
		var buffer cutlinev1.ScanBuffer
		for b.Loop() {
			checkSuccess(b, buffer.Receive(stream))
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
	})
}
