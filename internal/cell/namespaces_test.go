package cell

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

const namespaceStartTime = 1_800_000_000_000_000

// namespaceHarness observes a cell with one namespace.
type namespaceHarness struct {
	t      testing.TB
	cell   *Cell
	target namespace.Target
	// now is the time of the next entry.
	now          int64
	requestCount int
	operation    *cutlinev1.Operation
	result       *cutlinev1.Result
	// lastRevisions holds the revision of the last version of each row.
	lastRevisions map[string]int64
	// maxResolvedRevision is the highest revision at which the namespace was readable after any entry.
	maxResolvedRevision int64
	// principal is that of the next write, and lastPrincipal that of the last version of a key.
	principal, lastPrincipal uint32
	// hasCorrectedRules sets that flag in each command.
	hasCorrectedRules bool
	// versions holds a copy of each version, if it is not nil.
	versions []record.Record
}

func newNamespaceHarness(t testing.TB, quotaBytes int64) *namespaceHarness {
	target := namespace.Target{Prefix: keyspace.BuildNamespacePrefix("r00", 7), QuotaBytes: quotaBytes, CreatedAt: namespaceStartTime}
	return &namespaceHarness{t: t, cell: restoreState(t, &State{}), target: target, now: namespaceStartTime, lastRevisions: map[string]int64{}}
}

func (h *namespaceHarness) HandleVersion(version *record.Record) {
	// Only a late version, which no read can see yet, may replace another.
	lastRevision, isResolved := h.lastRevisions[string(version.Key)], version.Revision <= h.cell.GetResolvedRevision(keyspace.NewKeyRange(version.Key))
	isReplaceable := h.hasCorrectedRules && !isResolved && version.Revision > h.maxResolvedRevision
	if version.Revision < lastRevision || version.Revision == lastRevision && !isReplaceable {
		h.t.Fatalf("row %q has a second version at revision %d", version.Key, version.Revision)
	}
	h.lastRevisions[string(version.Key)] = version.Revision
	if h.versions != nil {
		copied := *version
		copied.Key, copied.Value = slices.Clone(version.Key), slices.Clone(version.Value)
		h.versions = append(h.versions, copied)
	}
	if strings.Contains(string(version.Key), namespace.KeySection) {
		h.lastPrincipal = version.Principal
	}
}

func (h *namespaceHarness) HandleOutcome(_ *RequestKey, outcome Outcome) {
	h.result = h.cell.BuildResult(outcome, h.operation, new(ResultBuffer)).Clone()
}

func (h *namespaceHarness) applyEntry(entry []byte) {
	h.t.Helper()
	if err := h.cell.Apply(entry, h); err != nil {
		h.t.Fatal(err)
	}
	h.maxResolvedRevision = max(h.maxResolvedRevision, h.cell.GetResolvedRevision(keyspace.NewPrefixRange(h.target.Prefix)))
}

func (h *namespaceHarness) requireStatus(expected namespace.Status, request *namespace.Request) *namespace.Response {
	h.t.Helper()
	h.operation = request.BuildOperation(&h.target)
	if h.operation.Type.IsWrite() {
		h.requestCount++
		h.operation.Principal = h.principal
		h.operation.RequestId = fmt.Appendf(nil, "%016d", h.requestCount)
		h.operation.Deadline = h.now + time.Minute.Microseconds()
		entry := encodeEntry(h.now, h.operation)
		if h.hasCorrectedRules {
			EnableCorrectedRules(entry[len(encodeEntry(h.now)):])
		}
		h.applyEntry(entry)
	} else {
		h.result = h.cell.Read(h.operation, cutlinev1.PageBytes, new(ResultBuffer)).Clone()
	}
	response, err := namespace.DecodeResponse(h.result)
	if err != nil || response.Status != expected {
		h.t.Fatalf("request %+v has the response %+v and the error %v; expected status %d", request, response, err, expected)
	}
	return response
}

func (h *namespaceHarness) execute(request *namespace.Request) *namespace.Response {
	h.t.Helper()
	return h.requireStatus(namespace.StatusOK, request)
}

func (h *namespaceHarness) describe() *namespace.Response {
	h.t.Helper()
	return h.execute(&namespace.Request{Kind: namespace.KindDescribe})
}

func (h *namespaceHarness) countRows() (rowCount int) {
	for range h.cell.table.Scan(keyspace.Range{}) {
		rowCount++
	}
	return rowCount
}

// requireKeys compares the keys at revision, as "key=value@mod_revision".
func (h *namespaceHarness) requireKeys(revision int64, expected string) {
	h.t.Helper()
	var rows []string
	for _, row := range h.execute(newEtcdRange(revision)).Results[0].Page.DecodeRows() {
		rows = append(rows, fmt.Sprintf("%s=%s@%d", row.Key, row.Value, row.ModRevision))
	}
	if actual := strings.Join(rows, " "); actual != expected {
		h.t.Fatalf("the keys at revision %d are %q; expected %q", revision, actual, expected)
	}
}

func newEtcdTxn(operations ...*pb.RequestOp) *namespace.Request {
	return &namespace.Request{Kind: namespace.KindTxn, Txn: &pb.TxnRequest{Success: operations}}
}

func newEtcdRange(revision int64) *namespace.Request {
	request := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: revision}
	return newEtcdTxn(&pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}})
}

func newEtcdPut(key, value string, lease int64) *pb.RequestOp {
	request := &pb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}

// newEtcdDelete deletes the keys from key on.
func newEtcdDelete(key string) *pb.RequestOp {
	request := &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte{0}}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

func newEtcdGrant(id, ttl int64) *namespace.Request {
	return &namespace.Request{Kind: namespace.KindGrantLease, Leases: []namespace.Lease{{ID: id, TTL: ttl}}}
}

func newEventRead(first int64) *namespace.Request {
	return &namespace.Request{Kind: namespace.KindReadEvents, Scan: namespace.Scan{Snapshot: namespace.Position{Revision: first}}}
}

func TestNamespaceTxnChangesKeyTwiceAtOneRevision(t *testing.T) {
	h := newNamespaceHarness(t, 1<<20)
	h.execute(newEtcdTxn(newEtcdPut("a", "1", 0), newEtcdPut("b", "1", 0)))
	h.execute(newEtcdTxn(newEtcdDelete("a"), newEtcdPut("a", "2", 0), newEtcdPut("c", "2", 0), newEtcdDelete("c")))
	h.requireKeys(2, "a=1@2 b=1@2")
	h.requireKeys(3, "a=2@3")
}

func TestNamespaceCompactionFreesAllHistory(t *testing.T) {
	h := newNamespaceHarness(t, 1<<30)
	h.execute(newEtcdTxn(newEtcdPut("a", "0", 0)))
	initial, initialRowCount := h.describe(), h.countRows()
	h.execute(newEtcdGrant(1, 3600))
	for index := range 3000 {
		h.execute(newEtcdTxn(newEtcdPut(fmt.Sprint("k", index%700), "value", int64(index%2))))
	}
	h.execute(&namespace.Request{Kind: namespace.KindRevokeLease, Leases: []namespace.Lease{{ID: 1}}})
	h.execute(newEtcdTxn(newEtcdDelete("a")))
	floor := h.execute(newEtcdTxn(newEtcdPut("a", "1", 0))).Revision
	h.execute(&namespace.Request{Kind: namespace.KindCompact, Revision: floor})
	h.requireStatus(namespace.StatusCompacted, newEtcdRange(floor-1))
	// A watch that had started before the compaction still gets its recent events.
	h.execute(newEventRead(2))

	h.now += time.Minute.Microseconds()
	stepCount := 1
	for h.execute(&namespace.Request{Kind: namespace.KindPurge}).HasMore {
		stepCount++
	}
	h.requireStatus(namespace.StatusCompacted, newEventRead(floor-1))
	h.requireKeys(floor, fmt.Sprint("a=1@", floor))
	final := h.describe()
	if stepCount < 3 || h.countRows() != initialRowCount || final.LiveBytes != initial.LiveBytes || final.HistoryBytes != initial.HistoryBytes {
		t.Fatalf("after %d steps the namespace has %d rows and %+v; expected %d and the sizes of %+v", stepCount, h.countRows(), final, initialRowCount, initial)
	}
}

func TestNamespaceQuotaRefusesGrowthAndBoundsHistory(t *testing.T) {
	const quotaBytes = 64 << 10
	h := newNamespaceHarness(t, quotaBytes)
	value := strings.Repeat("v", 20<<10)
	for range 200 {
		h.now += 5 * time.Second.Microseconds()
		h.execute(newEtcdTxn(newEtcdPut("a", value, 0)))
	}
	if described := h.describe(); described.LiveBytes+described.HistoryBytes > quotaBytes+int64(len(value)) {
		t.Fatalf("the namespace has %+v; expected at most one value more than %d bytes", described, quotaBytes)
	}
	h.requireStatus(namespace.StatusCompacted, newEtcdRange(100))
	revision := h.execute(newEtcdTxn(newEtcdPut("b", value, 0), newEtcdPut("c", value, 0))).Revision
	h.requireStatus(namespace.StatusNoSpace, newEtcdTxn(newEtcdPut("d", "", 0), newEtcdPut("e", value, 0)))
	if h.describe().Revision != revision {
		t.Fatal("the refused transaction has taken a revision")
	}
	h.execute(newEtcdTxn(newEtcdPut("c", value, 0)))
	h.execute(newEtcdTxn(newEtcdDelete("c")))
	h.execute(newEtcdTxn(newEtcdPut("e", value, 0)))
}

func TestNamespaceContinuesAboveLostInterval(t *testing.T) {
	for _, hasSurvivingWrite := range []bool{false, true} {
		h := newNamespaceHarness(t, 1<<20)
		expectedKeys := ""
		if hasSurvivingWrite {
			h.execute(newEtcdTxn(newEtcdPut("a", "1", 0)))
			expectedKeys = "a=1@2"
		}
		lostThrough := h.now + time.Minute.Microseconds()
		h.applyEntry(EncodeLossEntry(lostThrough))
		h.now = lostThrough + 1
		h.requireStatus(namespace.StatusDiscontinued, newEtcdRange(0))
		reopened := h.execute(&namespace.Request{Kind: namespace.KindPurge}).Revision
		if next := h.execute(newEtcdGrant(1, 60)).Revision; reopened <= lostThrough || next != reopened {
			t.Fatalf("the revisions after the recovery are %d and %d; expected one above %d", reopened, next, lostThrough)
		}
		h.requireKeys(0, expectedKeys)
		h.requireStatus(namespace.StatusCompacted, newEtcdRange(3))
		h.requireStatus(namespace.StatusCompacted, newEventRead(3))
	}
}

func TestRestoredNamespaceEndsLeasesThatItsBackupLacks(t *testing.T) {
	source := newNamespaceHarness(t, 1<<20)
	for id := range int64(2) {
		source.execute(newEtcdGrant(id+1, 60))
		source.execute(newEtcdTxn(newEtcdPut(fmt.Sprint("k", id+1), "v", id+1)))
	}
	h := newNamespaceHarness(t, 1<<20)
	h.now += time.Hour.Microseconds()
	h.target.CreatedAt = 0
	for row := range source.cell.table.Scan(keyspace.Range{}) {
		if !namespace.IsLeaseKey(row.Key) || row.Key[len(row.Key)-1] == 2 {
			row.SourceRevision = row.Revision
			h.cell.LoadRecord(row)
		}
	}
	h.requireStatus(namespace.StatusDiscontinued, newEtcdRange(0))
	if revision := h.execute(&namespace.Request{Kind: namespace.KindPurge}).Revision; revision <= source.cell.GetRevision() {
		t.Fatalf("the restored namespace has revision %d; expected one above %d", revision, source.cell.GetRevision())
	}
	h.requireKeys(0, "k2=v@3")
	h.requireStatus(namespace.StatusCompacted, newEtcdRange(3))
}

func TestNamespaceLoadAndDestructionAreFinal(t *testing.T) {
	h := newNamespaceHarness(t, 1<<30)
	load := &namespace.Request{Kind: namespace.KindLoad, Leases: []namespace.Lease{{ID: 5, TTL: 60, Deadline: h.now + 1e6}}}
	for index := range 1500 {
		load.Rows = append(load.Rows, &mvccpb.KeyValue{Key: fmt.Append(nil, index), CreateRevision: 40, ModRevision: 50, Version: 2, Lease: 5})
	}
	h.execute(load)
	h.execute(load)
	h.requireStatus(namespace.StatusLoading, newEtcdRange(0))
	h.requireStatus(namespace.StatusLoading, newEtcdTxn(newEtcdPut("a", "", 0)))
	opened := h.execute(&namespace.Request{Kind: namespace.KindFinishLoad}).Revision
	h.execute(newEtcdTxn(newEtcdDelete("00")))
	h.requireStatus(namespace.StatusOpen, load)
	if revision := h.execute(&namespace.Request{Kind: namespace.KindFinishLoad}).Revision; revision != opened+1 {
		t.Fatalf("a repeated finish has left revision %d; expected %d", revision, opened+1)
	}
	h.requireKeys(0, "0=@50")

	for h.execute(&namespace.Request{Kind: namespace.KindDestroy}).HasMore {
		h.requireStatus(namespace.StatusDestroyed, newEtcdRange(0))
	}
	h.requireStatus(namespace.StatusDestroyed, newEtcdTxn(newEtcdPut("a", "", 0)))
	h.requireStatus(namespace.StatusDestroyed, load)
	if rowCount := h.countRows(); rowCount != 1 {
		t.Fatalf("the destroyed namespace has %d rows; expected only its state", rowCount)
	}
}

func TestRepeatedNamespaceLoadCountsOnceAgainstQuota(t *testing.T) {
	h := newNamespaceHarness(t, 1500)
	load := &namespace.Request{
		Kind: namespace.KindLoad, Leases: []namespace.Lease{{ID: 5, TTL: 60, Deadline: h.now + 1e6}},
		Rows: []*mvccpb.KeyValue{{Key: []byte("a"), Value: make([]byte, 900), CreateRevision: 1, ModRevision: 1, Version: 1}},
	}
	h.execute(load)
	h.execute(load)
	load.Rows[0].Key = []byte("b")
	h.requireStatus(namespace.StatusNoSpace, load)
}

// The record of the namespace may already be open, so etcd calls reach the cell too.
func TestNamespaceStaysClosedAfterLossOfItsLoad(t *testing.T) {
	for _, hasSurvivingLoad := range []bool{false, true} {
		h := newNamespaceHarness(t, 1<<20)
		h.target.IsConverted = true
		load := &namespace.Request{Kind: namespace.KindLoad}
		if hasSurvivingLoad {
			h.execute(load)
		}
		h.now += time.Minute.Microseconds()
		h.applyEntry(EncodeLossEntry(h.now - 1))
		for _, request := range []*namespace.Request{
			load, {Kind: namespace.KindFinishLoad}, {Kind: namespace.KindPurge}, newEtcdTxn(newEtcdPut("a", "", 0)), newEtcdRange(0),
		} {
			h.requireStatus(namespace.StatusTruncated, request)
		}
		h.execute(&namespace.Request{Kind: namespace.KindDestroy})
		h.now += time.Minute.Microseconds()
		h.applyEntry(EncodeLossEntry(h.now - 1))
		h.requireStatus(namespace.StatusDestroyed, load)
	}
}

func TestNamespaceBoundsKeysOfRangeComparisons(t *testing.T) {
	const keyCount = 40_000
	h := newNamespaceHarness(t, 1<<30)
	for first := 0; first < keyCount; first += 100 {
		var puts []*pb.RequestOp
		for index := range 100 {
			puts = append(puts, newEtcdPut(fmt.Sprint(first+index), "", 0))
		}
		h.execute(newEtcdTxn(puts...))
	}
	revision := h.describe().Revision
	comparison := &pb.Compare{Key: []byte{0}, RangeEnd: []byte{0}, Result: pb.Compare_GREATER, Target: pb.Compare_VERSION}
	write := newEtcdTxn(newEtcdPut("a", "", 0))
	for _, request := range []*namespace.Request{newEtcdRange(0), write} {
		request.Txn.Compare = slices.Repeat([]*pb.Compare{comparison}, 101)
		h.requireStatus(namespace.StatusTooLarge, request)
	}
	write.Txn.Compare = write.Txn.Compare[:100]
	if actual := h.execute(write).Revision; actual != revision+1 {
		t.Fatalf("the accepted write has revision %d; expected %d", actual, revision+1)
	}
}

// A malformed request must fail in the same way on each replica, and never stop one.
func FuzzNamespaceRequest(f *testing.F) {
	target := newNamespaceHarness(f, 1<<20).target
	for _, request := range []*namespace.Request{newEtcdTxn(newEtcdPut("a", "1", 1), newEtcdDelete("a")), newEtcdRange(2), newEtcdGrant(2, 5), newEventRead(1)} {
		f.Add(request.BuildOperation(&target).Value)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		h := newNamespaceHarness(t, 1<<20)
		h.execute(newEtcdGrant(1, 60))
		h.execute(newEtcdTxn(newEtcdPut("a", "0", 1), newEtcdPut("b", "0", 0)))
		h.operation = &cutlinev1.Operation{
			Type: cutlinev1.OperationGrowNamespace, Key: target.Prefix, Value: encoded, RequestId: make([]byte, 16), Deadline: h.now + 1e6,
		}
		if h.operation.Validate() != nil {
			return
		}
		h.applyEntry(encodeEntry(h.now, h.operation))
		h.operation.Type = cutlinev1.OperationReadNamespace
		for _, result := range []*cutlinev1.Result{h.result, h.cell.Read(h.operation, cutlinev1.PageBytes, new(ResultBuffer))} {
			if _, err := namespace.DecodeResponse(result); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// BenchmarkNamespacePut reports the apply without the encoding of the request. It needs about 300,000 iterations.
func BenchmarkNamespacePut(b *testing.B) {
	for _, keyCount := range []int{500, 50_000} {
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) {
			h := newNamespaceHarness(b, 1<<30)
			value := strings.Repeat("v", 1024)
			var applyTime time.Duration
			for index := 0; b.Loop(); index++ {
				key := fmt.Sprint("/registry/pods/default/pod-", index*7919%keyCount)
				operation := newEtcdTxn(newEtcdPut(key, value, 0)).BuildOperation(&h.target)
				h.now += 100
				operation.RequestId, operation.Deadline = fmt.Appendf(nil, "%016d", index), h.now+1e6
				entry, startedAt := encodeEntry(h.now, operation), time.Now()
				if err := h.cell.Apply(entry, discardingObserver{}); err != nil {
					b.Fatal(err)
				}
				applyTime += time.Since(startedAt)
			}
			b.ReportMetric(float64(applyTime)/float64(b.N), "apply-ns/op")
		})
	}
}

// formatResults reads the remaining rows of each result, as the etcd API does.
func (h *namespaceHarness) formatResults(response *namespace.Response) (formatted []string) {
	for _, result := range response.Results {
		var rows []*mvccpb.KeyValue
		var keyCount int64
		for page := result.Page; ; page = h.execute(&namespace.Request{Kind: namespace.KindScan, Scan: *page.Remainder}).Results[0].Page {
			rows = append(rows, page.DecodeRows()...)
			if keyCount += page.KeyCount; page.Remainder == nil {
				break
			}
		}
		if result.DeletedCount == namespace.UnknownCount {
			result.DeletedCount = keyCount
		}
		formatted = append(formatted, fmt.Sprint(result.Revision, result.DeletedCount, rows))
	}
	return formatted
}

func (h *namespaceHarness) formatContent(firstEventRevision int64) string {
	events := newEventRead(firstEventRevision)
	events.Scan.WithValues = true
	return fmt.Sprint(h.formatResults(h.execute(newEtcdRange(0))), h.execute(events).DecodeEvents())
}

// One namespace applies each deletion key by key, and the other at once.
func TestNamespaceStepsChangeNoResult(t *testing.T) {
	stepped, atomic := newNamespaceHarness(t, 1<<30), newNamespaceHarness(t, 1<<30)
	stepped.target.StepKeyCount = 1
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() string { return fmt.Sprint(random.IntN(10)) }
	stepCount := 0
	for index := range 1500 {
		request := newEtcdTxn()
		for range 1 + random.IntN(6) {
			operation := newEtcdPut(drawKey(), fmt.Sprint(index), random.Int64N(2))
			operation.GetRequestPut().PrevKv = random.IntN(2) == 0
			if kind := random.IntN(10); kind == 0 {
				operation = newEtcdDelete(drawKey())
				operation.GetRequestDeleteRange().PrevKv = random.IntN(2) == 0
			} else if kind < 3 {
				operation = newEtcdRange(0).Txn.Success[0]
			}
			request.Txn.Success = append(request.Txn.Success, operation)
		}
		switch index % 20 {
		case 19:
			request = &namespace.Request{Kind: namespace.KindRevokeLease, Leases: []namespace.Lease{{ID: 1}}}
		case 0:
			request = newEtcdGrant(1, 60)
		}
		revision := atomic.describe().Revision
		contentBefore := atomic.formatContent(revision)
		expected, actual := atomic.execute(request), stepped.execute(request)
		for isPending := actual.IsPending; isPending; stepCount++ {
			if content := stepped.formatContent(revision); content != contentBefore {
				t.Fatalf("during request %d, the namespace shows %s; expected %s", index, content, contentBefore)
			}
			stepped.requireStatus(namespace.StatusPending, newEtcdTxn(newEtcdPut("other", "", 0)))
			isPending = stepped.execute(&namespace.Request{Kind: namespace.KindPurge}).IsPending
		}
		actualText := fmt.Sprint(stepped.formatResults(actual), stepped.formatContent(revision), stepped.describe(), stepped.countRows())
		expectedText := fmt.Sprint(atomic.formatResults(expected), atomic.formatContent(revision), atomic.describe(), atomic.countRows())
		if actualText != expectedText {
			t.Fatalf("request %d, %+v, gives\n%s\nexpected\n%s", index, request, actualText, expectedText)
		}
	}
	if stepCount < 500 {
		t.Fatalf("the requests have taken %d further steps; expected at least 500", stepCount)
	}
}

func TestRecoveredNamespaceCompletesPendingWrite(t *testing.T) {
	h := newNamespaceHarness(t, 1<<20)
	h.target.StepKeyCount = 1
	h.execute(newEtcdTxn(newEtcdPut("b", "1", 0), newEtcdPut("c", "1", 0), newEtcdPut("d", "1", 0)))
	h.principal = 7
	if !h.execute(newEtcdTxn(newEtcdDelete("b"), newEtcdPut("a", "2", 0))).IsPending {
		t.Fatal("the deletion has taken one step")
	}
	h.applyEntry(EncodeLossEntry(h.now + 1000))
	h.now += 2000
	h.principal = 8
	if h.execute(&namespace.Request{Kind: namespace.KindPurge}); h.lastPrincipal != 7 {
		t.Errorf("the last step has principal %d; expected that of its transaction", h.lastPrincipal)
	}
	revision := h.execute(newEtcdTxn(newEtcdPut("e", "3", 0))).Revision
	h.requireKeys(0, fmt.Sprint("a=2@3 e=3@", revision))
}
