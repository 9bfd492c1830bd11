// Package readcost measures the CPU time of a read on a node, from its frame to that of its result. Three simulated
// nodes run on one thread, so the time includes the probes and their replies, but no socket and no write.
package readcost

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/simulation"
)

const (
	cellCount   = 192
	keysPerCell = 5000
	keyCount    = cellCount * keysPerCell
	// A mode repeats preparedReadCount reads, whose records exceed the CPU caches.
	preparedReadCount = 600_000
	listRowCount      = 20
)

func formatKey(index int) []byte {
	return fmt.Appendf(nil, "r00/c%04d/tenant-%06d/records/%012d", index/keysPerCell, index/200, index)
}

// chooseKey approximates a Zipf distribution with the exponent 0.8, whose hot keys are spread over all cells.
func chooseKey(random *rand.Rand) []byte {
	const prime = 2_654_435_761
	rank := int(math.Pow(random.Float64(), 5) * keyCount)
	return formatKey(rank * prime % (keyCount - listRowCount))
}

func getCPUTime(b *testing.B) time.Duration {
	var used unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used); err != nil {
		b.Fatal(err)
	}
	return time.Duration(used.Nano())
}

// connection is a socket.Stream without a network.
type connection struct {
	loop    executor.Loop
	handler socket.Handler
	region  *region
}

func (c *connection) Attach(loop executor.Loop, handler socket.Handler) error {
	c.loop = loop
	c.handler = handler
	loop.Post(func() { handler.HandleInput([]byte(frames.Preface)) })
	return nil
}

func (c *connection) Write(data []byte) error {
	c.region.responses = append(c.region.responses, data...)
	return nil
}

func (*connection) Detach()             {}
func (*connection) GetUnsentBytes() int { return 0 }
func (*connection) SetReading(bool)     {}
func (*connection) Close()              {}

type region struct {
	*simulation.Cluster
	// responses holds the frames of all connections since the last parseResponses.
	responses   []byte
	parser      *frames.Parser
	resultCount int
	decoded     cutlinev1.ResponseBuffer
	otherMemory [2 << 20]byte
}

func startRegion(b *testing.B) *region {
	r := &region{Cluster: simulation.StartCluster(b, simulation.Config{
		Seed: 1, RegionCount: 1, CellsPerRegion: cellCount, CoreCounts: []int{2}, Retention: time.Hour,
		Tuning: node.Tuning{
			LogSegmentBytes: 16 << 20, LogTargetBytes: 1 << 30, FlushBytes: 16 << 20, FlushInterval: time.Hour,
			PageBytes: cutlinev1.PageBytes, ReportInterval: 100 * time.Millisecond,
		},
	})}
	r.parser = frames.NewResponseParser(r.handleResponse)
	random := rand.New(rand.NewPCG(1, 1))
	value := make([]byte, 256)
	for first := 0; first < keyCount; first += keysPerCell / 5 {
		write := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, Key: formatKey(first)}
		for index := first; index < first+keysPerCell/5; index++ {
			write.Value = cutlinev1.AppendBatchRow(write.Value, formatKey(index), value[:64+random.IntN(192)], 0)
		}
		failure := simulation.Await(r.Cluster, func(done func(*cutlinev1.Error)) {
			r.Nodes[0].GetRunning().Gateway.Execute([]*cutlinev1.Operation{write}, func(result *cutlinev1.Result) {
				done(result.Error)
			})
		})
		if failure != nil {
			b.Fatalf("load the keys from index %d: %v", first, failure)
		}
	}
	r.Scheduler.RunFor(3 * time.Second)
	return r
}

func (r *region) encodeLatestCut(b *testing.B) []byte {
	latest := simulation.Await(r.Cluster, func(done func(*cutlinev1.Cut)) {
		r.Nodes[0].GetRunning().Root.GetCut(&cutlinev1.GetCutRequest{}, time.Second, func(cut *cutlinev1.Cut, _ error) {
			done(cut)
		})
	})
	encoded, err := (&cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: latest.GetNumber()}}).MarshalVT()
	if err != nil {
		b.Fatal(err)
	}
	return encoded
}

// handleResponse requires that each result in message has its rows.
func (r *region) handleResponse(message []byte) error {
	err := r.decoded.Decode(message)
	for _, result := range r.decoded.Response.Results {
		if result.Row == nil && len(result.Rows) != listRowCount {
			return fmt.Errorf("unexpected result {%v}", result)
		}
		r.resultCount++
	}
	return err
}

// evictCaches stands for the sockets and the writes of a turn, after which a real loop finds little in the caches of
// its core.
func (r *region) evictCaches() {
	for offset := 0; offset < len(r.otherMemory); offset += cpucache.LineBytes {
		r.otherMemory[offset]++
	}
}

func (r *region) parseResponses(b *testing.B) {
	if _, err := r.parser.Parse(r.responses); err != nil {
		b.Fatal(err)
	}
	r.responses = r.responses[:0]
}

// measureReads runs rounds in which each of connectionCount connections sends one request of batchCount operations,
// which differ from template in their keys. It reports the time per read in the median round.
func (r *region) measureReads(b *testing.B, connectionCount, batchCount int, template *cutlinev1.Operation) {
	connections := make([]*connection, connectionCount)
	for index := range connections {
		connections[index] = &connection{region: r}
		r.Nodes[0].GetStreamServer().ServeFrames(connections[index], nil, func() {})
	}
	r.Scheduler.RunFor(10 * time.Millisecond)
	random := rand.New(rand.NewPCG(2, 2))
	requests := make([][]byte, preparedReadCount/batchCount)
	for index := range requests {
		request := frames.StartMessage(nil)
		for range batchCount {
			template.Id++
			template.Key = chooseKey(random)
			template.TimeoutMs = 10_000
			request = cutlinev1.AppendOperation(request, template)
		}
		frames.FinishMessage(request)
		requests[index] = request
	}
	var durations []time.Duration
	var input []byte
	readCount := connectionCount * batchCount
	for first := 0; b.Loop(); first = (first + connectionCount) % len(requests) {
		r.evictCaches()
		// The kernel, too, leaves a request in the CPU cache.
		input = input[:0]
		for _, request := range requests[first : first+connectionCount] {
			input = append(input, request...)
		}
		connections[0].loop.Post(func() {
			remaining := input
			for index, target := range connections {
				remaining = remaining[target.handler.HandleInput(remaining[:len(requests[first+index])]):]
			}
		})
		var duration time.Duration
		for r.resultCount = 0; r.resultCount < readCount; r.parseResponses(b) {
			startedAt := getCPUTime(b)
			r.Scheduler.RunFor(time.Millisecond)
			duration += getCPUTime(b) - startedAt
		}
		durations = append(durations, duration)
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2])/float64(readCount), "ns/read")
	b.ReportMetric(0, "ns/op")
}

func BenchmarkReads(b *testing.B) {
	r := startRegion(b)
	get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET}
	list := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Limit: listRowCount}
	list.End = []byte("r01")
	getAtCut := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_SNAPSHOT_GET}
	getAtCut.Value = r.encodeLatestCut(b)
	b.Run("gets/small-requests", func(b *testing.B) { r.measureReads(b, 100, 6, get) })
	b.Run("gets/large-requests", func(b *testing.B) { r.measureReads(b, 32, 125, get) })
	b.Run("lists", func(b *testing.B) { r.measureReads(b, 20, 1, list) })
	b.Run("gets-at-cut", func(b *testing.B) { r.measureReads(b, 32, 125, getAtCut) })
}
