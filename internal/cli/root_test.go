package cli

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
)

// scriptedCluster is a server whose answers depend only on the request.
type scriptedCluster struct {
	cutlinev1.UnimplementedStoreServer
	cutlinev1.UnimplementedClusterServer
}

var scriptedRows = []*cutlinev1.Row{
	{Key: []byte("a"), Value: []byte("plain"), Revision: 2, CreateRevision: 1, Version: 2},
	{Key: []byte("b\xff"), Value: []byte("\x1b[2J\n"), Revision: 3, CreateRevision: 3, Version: 1},
}

// Stream fails an operation whose key is the name of an error code. Otherwise the
// revision and the counter of a write reflect its fields.
func serveScriptedFrames(connection net.Conn) {
	handleRequest := func(message []byte) error {
		request := new(cutlinev1.BatchRequest)
		if err := request.UnmarshalVT(message); err != nil {
			return err
		}
		frame := cutlinev1.AppendResponseStatus(cutlinev1.AppendClusterID(frames.StartMessage(nil), "cluster"), 1, false)
		for _, operation := range request.Operations {
			result := &cutlinev1.Result{
				Id: operation.Id, Revision: int64(len(operation.Value)) + operation.GetIfRevision() + operation.AfterRevision,
				Counter: operation.Delta + operation.GetMin() + operation.GetMax(), Rows: scriptedRows[:min(operation.Limit, 2)],
			}
			if code, found := cutlinev1.ErrorCode_value["ERROR_CODE_"+string(operation.Key)]; found {
				result = &cutlinev1.Result{Id: operation.Id, Error: cutlinev1.Errorf(cutlinev1.ErrorCode(code), "scripted \x1b")}
			} else if string(operation.Key) == "a" {
				result.Row = scriptedRows[0]
			}
			frame = cutlinev1.AppendResult(frame, result)
		}
		frames.FinishMessage(frame)
		_, err := connection.Write(frame)
		return err
	}
	if handleRequest(nil) == nil {
		_ = frames.NewRequestParser(handleRequest).ReadAll(connection)
	}
	_ = connection.Close()
}

func (scriptedCluster) Get(_ context.Context, request *cutlinev1.GetRequest) (*cutlinev1.GetResponse, error) {
	return &cutlinev1.GetResponse{Row: &cutlinev1.Row{Value: []byte(request.Replica), Revision: request.Snapshot.GetAsOf()}}, nil
}

func (scriptedCluster) Scan(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
	if len(request.Range.Start) > 0 {
		return stream.Send(&cutlinev1.ScanResponse{})
	}
	return stream.Send(&cutlinev1.ScanResponse{Rows: scriptedRows})
}

// Digest differs on n2 in cut 2, fails on n2 in cut 3, and has expired in cut 4.
func (scriptedCluster) Digest(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.DigestResponse]) error {
	response := &cutlinev1.DigestResponse{RowCount: 2, Snapshot: request.Snapshot}
	switch number := request.Snapshot.GetCut(); {
	case number == 2 && request.Replica == "n2":
		response.Digest = []byte{1}
	case number == 3 && request.Replica == "n2":
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "scripted")
	case number == 4:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "scripted")
	}
	return stream.Send(response)
}

func (scriptedCluster) GetCut(_ context.Context, request *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
	found := &cutlinev1.Cut{Number: 9, Watermark: request.GetCompleteThrough() + request.GetContaining().GetRevision(), SealedAt: 8}
	if request.Ranges != nil {
		found.Ranges = []*cutlinev1.RangePosition{{Start: []byte("\xff"), Position: 7}}
	}
	return found, nil
}

func (scriptedCluster) CreatePin(_ context.Context, request *cutlinev1.CreatePinRequest) (*cutlinev1.Pin, error) {
	return &cutlinev1.Pin{Name: request.Name, Snapshot: request.Snapshot, ExpiresAt: int64(request.TtlMs)}, nil
}

func (scriptedCluster) ListPins(context.Context, *cutlinev1.ListPinsRequest) (*cutlinev1.ListPinsResponse, error) {
	snapshot := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: 5}}
	return &cutlinev1.ListPinsResponse{Pins: []*cutlinev1.Pin{{Name: "audit", Snapshot: snapshot}}}, nil
}

func (scriptedCluster) DeletePin(context.Context, *cutlinev1.DeletePinRequest) (*cutlinev1.DeletePinResponse, error) {
	return &cutlinev1.DeletePinResponse{}, nil
}

func (scriptedCluster) GetStatus(context.Context, *cutlinev1.GetStatusRequest) (*cutlinev1.Status, error) {
	return &cutlinev1.Status{
		Nodes:   []*cutlinev1.NodeStatus{{Name: "n1", Region: "r", Zone: "z", Release: "0.5"}},
		Upgrade: &cutlinev1.UpgradeStatus{PendingStep: "restart n1"},
		Cells:   []*cutlinev1.CellStatus{{Id: 1, Region: "r", Leader: "n1", Replicas: []string{"n1", "n2"}}},
	}, nil
}

// startScriptedCluster points CUTLINE_ENDPOINTS at a new scriptedCluster.
func startScriptedCluster(t *testing.T) { startScriptedStore(t, scriptedCluster{}) }

// startScriptedStore is startScriptedCluster with store as its Store service.
func startScriptedStore(t *testing.T, store cutlinev1.StoreServer) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	cutlinev1.RegisterStoreServer(server, store)
	cutlinev1.RegisterClusterServer(server, scriptedCluster{})
	go func() { _ = server.Serve(frames.SplitListener(listener, serveScriptedFrames)) }()
	t.Cleanup(server.Stop)
	t.Setenv(endpointsVariable, listener.Addr().String())
}

func runCommandLine(t *testing.T, commandLine string) (exitCode int, stdout, stderr string) {
	var stdoutBuffer, stderrBuffer bytes.Buffer
	exitCode = RunCommand(t.Context(), strings.Fields(commandLine), strings.NewReader("stdin"), &stdoutBuffer, &stderrBuffer)
	return exitCode, stdoutBuffer.String(), stderrBuffer.String()
}

func TestCommandOutput(t *testing.T) {
	startScriptedCluster(t)
	const firstRow = `{"key":"a","value":"plain","revision":2,"create_revision":1,"version":2}`
	const secondRow = `{"key_base64":"Yv8=","value":"\u001b[2J\u000a","revision":3,"create_revision":3,"version":1}`
	for commandLine, expected := range map[string]string{
		"put k abc --if-revision 10 --after-revision 100 --output json": `{"revision":113}`,
		"put k --value-file -":                          "revision 5",
		"delete k --if-revision 010 -o json":            `{"revision":10}`,
		"increment k":                                   "1",
		"increment k --by -5 --min -20 --max 1 -o json": `{"value":-24,"revision":0}`,
		"get a":         "plain",
		"get a -o json": firstRow,
		"get k --as-of 1970-01-01T01:00:01+01:00 --replica n1 -o json": `{"key":"k","value":"n1","revision":1000000,"create_revision":0,"version":0}`,
		"list p --limit 1 -o json":                                     firstRow,
		"list p -o json":                                               firstRow + "\n" + secondRow,
		"list p":                                                       "a\tplain\n" + `"b\xff"` + "\t" + `"\x1b[2J\n"`,
		"scan empty/ --cut 1":                                          "",
		"cut latest -o json":                                           `{"cut":9,"watermark":0,"sealed_at":8,"lagging":[]}`,
		"cut show 9 -o json":                                           `{"cut":9,"watermark":0,"sealed_at":8,"lagging":[],"ranges":[{"start_base64":"/w==","end":"","position":7}],"snapshot_ranges":[{"start_base64":"/w==","end":"","position":7}]}`,
		"cut find 1970-01-01T00:00:02Z -o json":                        `{"cut":9,"watermark":2000000,"sealed_at":8,"lagging":[]}`,
		"cut wait k 6 -o json":                                         `{"cut":9,"watermark":6,"sealed_at":8,"lagging":[]}`,
		"pin create p --cut 3 --ttl 2s -o json":                        `{"name":"p","cut":3,"created_at":0,"expires_at":2000}`,
		"pin list -o json":                                             `{"name":"audit","as_of":5,"created_at":0,"expires_at":0,"disk_bytes":0}`,
		"pin delete p -o json":                                         `{"name":"p"}`,
		"verify --pin audit -o json":                                   `{"as_of":5,"range_count":1,"row_count":2,"mismatch_count":0,"unreachable_count":0}`,
		"upgrade status -o json":                                       `{"finalized":false,"pending_step":"restart n1","feature_level":0,"nodes":[{"name":"n1","release":"0.5","live":false}]}`,
		"status -o json": `{"cluster_id":"","observer":"","cut_off":false,"restoring":false,"upgrade":{"finalized":false,"pending_step":"restart n1"},"warnings":[],"nodes":[{"name":"n1","region":"r","zone":"z","live":false,"endpoint":"","decommissioning":false,"replica_count":0,"disk_free_bytes":0,"memory_bytes":0,"history_bytes":0,"liveness_unknown":false,"release":"0.5","slow_cause":"","pool":0,"read_p99_ms":0,"write_p99_ms":0}],"slow_links":[],` +
			`"cells":[{"id":1,"start":"","end":"","region":"r","leader":"n1","replicas":["n1","n2"],"learners":[],"state":"unspecified","reads_per_s":0,"writes_per_s":0,"table_bytes":0,` +
			`"mirrors":[],"voter_regions":[]}],` +
			`"root":{"leader":"","replicas":[],"voters":[],"cuts_advancing":false},"retention":{"configured_window_ms":0,"window_ms":0,"shrunk_by":"","oldest_cut":0}}`,
	} {
		if exitCode, stdout, stderr := runCommandLine(t, commandLine); exitCode != exitSuccess || strings.TrimSuffix(stdout, "\n") != expected {
			t.Errorf("%q exits with %d and prints\n%s%s\nexpected\n%s", commandLine, exitCode, stdout, stderr, expected)
		}
	}
}

func TestExitCodes(t *testing.T) {
	startScriptedCluster(t)
	oversizedPath := filepath.Join(t.TempDir(), "value")
	if err := os.WriteFile(oversizedPath, make([]byte, 2<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	for expected, commandLines := range map[int][]string{
		exitSuccess: {"--help", "status", "cut show 1", "verify"},
		exitFailure: {"get INTERNAL", "verify --cut 2", "verify --cut 3"},
		exitInvalid: {
			"unknown", "cut", "cut unknown", "get", "get a b", "get a --unknown", "get a --output xml", "get a --timeout 0s",
			"get a --endpoints host", "get a --cut 1 --pin p", "get a --cut 0", "get a --as-of yesterday", "put k",
			"put k v --if-absent --if-revision 1", "put k v --value-file -", "put k --value-file " + oversizedPath,
			"put k --value-file " + oversizedPath + ".absent", "put INVALID v", "increment k --min 2 --max 1", "increment k --by x",
			"list p --limit -1", "cut wait k x", "pin create p", "pin create p --cut 1 --ttl -1s", "server", "server --memory-budget 1x",
		},
		exitNotFound:        {"get absent", "delete NOT_FOUND", "verify --pin absent"},
		exitConditionFailed: {"put CONDITION_FAILED v --if-absent"},
		exitRefused:         {"put NO_SPACE v", "get UNAVAILABLE --timeout 50ms"},
		exitOutcomeUnknown:  {"put INTERNAL v"},
		exitExpired:         {"verify --cut 4"},
	} {
		for _, commandLine := range commandLines {
			exitCode, _, stderr := runCommandLine(t, commandLine)
			if exitCode != expected || (stderr == "") != (expected == exitSuccess) || strings.Contains(stderr, "\x1b") {
				t.Errorf("%q exits with %d and prints %q; expected %d", commandLine, exitCode, stderr, expected)
			}
		}
	}
}

func TestByteSizeParsesUnits(t *testing.T) {
	for text, expected := range map[string]byteSize{
		"7": 7, "2GiB": 2 << 30, "3mb": 3e6, "": -1, "GiB": -1, "-1": -1, "9000000TiB": -1,
		"8G": 8e9, "16Gi": 16 << 30, "1.5GB": 15e8, "1.5GiB": 3 << 29, " 512 MiB ": 512 << 20, "010k": 1e4, "010": 10, ".5Ki": 512, "0.1KiB": 102,
		"8e+09": 8e9, "0": 0, "9223372036854775807": 1<<63 - 1, "1,5GiB": -1, "1.5": -1, "0.0001k": -1, "8i": -1, "8Gbit": -1,
	} {
		size := byteSize(-1)
		if err := size.Set(text); size != expected || (err != nil) != (expected < 0) {
			t.Errorf("%q is %d bytes, and the error is %v", text, size, err)
		}
	}
}
