package simulation

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	// A node gets serverTimeout for one attempt, and the client waits attemptTimeout.
	serverTimeout  = 700 * time.Millisecond
	attemptTimeout = 1500 * time.Millisecond
	// writeLifetime is the distance of a write's deadline from its first attempt.
	writeLifetime = 6 * time.Second
	// maxAttemptCount attempts are made for a write whose outcome is unknown.
	maxAttemptCount = 4
)

// Client sends requests to its nodes, and records them in the History. The done
// callbacks run outside any process.
type Client struct {
	name    string
	cluster *Cluster
	nodes   []*Node
	random  *rand.Rand
	// highestRevision is sent as after_revision.
	highestRevision int64
	// library, if set, executes the operations on keys.
	library *GoClient
	// tokens holds, by lease, the rest of the token in the writes with its fence.
	tokens map[int64]lease.Token
}

// NewClient returns a client that sends each attempt to a random one of nodes.
func (c *Cluster) NewClient(name string, nodes ...*Node) *Client {
	return &Client{
		name: name, cluster: c, nodes: nodes, random: c.Scheduler.NewRandom(), tokens: map[int64]lease.Token{},
	}
}

// Await runs the cluster until the request that start sends is done, and returns its record.
func Await[Record any](c *Cluster, start func(done func(Record))) (record Record) {
	isDone := false
	start(func(finished Record) { record, isDone = finished, true })
	if !c.Scheduler.RunUntil(time.Hour, func() bool { return isDone }) {
		c.Failf("a request did not end")
	}
	return record
}

func (c *Client) prepareOperation(operation *cutlinev1.Operation) {
	operation.TimeoutMs = uint32(serverTimeout.Milliseconds())
	if operation.Type.IsWrite() {
		operation.AfterRevision = c.highestRevision
		operation.RequestId = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, c.random.Uint64()), c.random.Uint64())
		operation.Deadline = c.cluster.GetTrueTime() + writeLifetime.Microseconds()
	}
}

// Execute sends operation. A write whose outcome is unknown is retried with the same request ID.
func (c *Client) Execute(operation *cutlinev1.Operation, done func(*checker.Operation)) {
	if c.library != nil {
		c.library.Execute(c.name, operation, done)
		return
	}
	c.prepareOperation(operation)
	record := c.cluster.History.BeginOperation(c.name, operation, c.cluster.GetTimestamp())
	c.runAttempts(operation, 1, record.MarkRetried, func(result *cutlinev1.Result) {
		record.Finish(result, c.cluster.GetTimestamp())
		c.highestRevision = max(c.highestRevision, result.Revision)
		done(record)
	})
}

// startAttempt runs attempt number attemptCount. All earlier attempts had an unknown outcome.
func (c *Client) startAttempt(operation *cutlinev1.Operation, attemptCount int, done func(*cutlinev1.Result)) {
	c.runAttempts(operation, attemptCount, func() {}, done)
}

// runAttempts is startAttempt, and calls onRetry before each later attempt.
func (c *Client) runAttempts(operation *cutlinev1.Operation, attemptCount int, onRetry func(), done func(*cutlinev1.Result)) {
	target := chooseElement(c.random, c.nodes)
	// A paused node receives the request late, when c may have another token of that lease.
	var token lease.Token
	if leases.NeedsLeaseChecks(operation) {
		request, _ := operation.DecodeTxn()
		token = c.tokens[request.FenceLease]
	}
	var lostCuts []directory.LostInterval
	Request(target, attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Result, error)) {
		lostCuts = running.GetDirectory().LostCuts
		if leases.NeedsLeaseChecks(operation) {
			running.Leases.ExecuteTxn(proto.CloneOf(operation), token, func(result *cutlinev1.Result) { respond(result, nil) })
			return
		}
		target.selectExecute(running)([]*cutlinev1.Operation{proto.CloneOf(operation)}, func(result *cutlinev1.Result) { respond(result.CloneVT(), nil) })
	}, func(result *cutlinev1.Result, err error) {
		if err != nil {
			result = &cutlinev1.Result{Error: cutlinev1.ConvertError(err)}
		}
		if operation.Type == cutlinev1.OperationType_OPERATION_TYPE_SNAPSHOT_GET && result.Error == nil {
			var snapshot cutlinev1.Snapshot
			_ = snapshot.UnmarshalVT(operation.Value) // The node has decoded it.
			target.requireSurvivingCut(snapshot.GetCut(), lostCuts)
		}
		code := result.Error.GetCode()
		if code == cutlinev1.ErrorCode_ERROR_CODE_INTERNAL {
			c.cluster.Failf("%v failed: %v", operation, result.Error)
		}
		// As in the Go client, this settles no earlier attempt: a node with newer rules may have committed that.
		lacksDeclaration := result.Error != nil && cell.IsKeyGroupError(result.Error) && result.Revision == 0
		isRefusal := code.IsRefusal() || lacksDeclaration
		isUnknown := code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN || attemptCount > 1 && isRefusal
		switch {
		case !isUnknown || !operation.Type.IsWrite():
			done(result)
		case attemptCount < maxAttemptCount:
			onRetry()
			c.runAttempts(operation, attemptCount+1, onRetry, done)
		default:
			done(&cutlinev1.Result{Error: ErrTimedOut})
		}
	})
}

// Put writes a value that is unique in the History.
func (c *Client) Put(key string, done func(*checker.Operation)) {
	c.Execute(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: c.newValue()}, done)
}

// Get reads key linearizably.
func (c *Client) Get(key string, done func(*checker.Operation)) {
	c.Execute(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)}, done)
}

// GetCut sends request, and asks for all ranges.
func (c *Client) GetCut(request *cutlinev1.GetCutRequest, done func(*checker.CutObservation)) {
	request.Ranges = &cutlinev1.KeyRange{}
	Request(chooseElement(c.random, c.nodes), attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
		running.Root.GetCut(request, serverTimeout, respond)
	}, func(cut *cutlinev1.Cut, err error) {
		if err != nil {
			cut = &cutlinev1.Cut{}
		}
		observation := c.cluster.History.RecordCut(c.name, cut, c.cluster.GetTimestamp())
		observation.Outcome, observation.ExpectedNumber = checker.ClassifyError(err), request.GetNumber()
		observation.WriteKey, observation.WriteRevision = checker.ByteString(request.GetContaining().GetKey()), request.GetContaining().GetRevision()
		done(observation)
	})
}

// Target is a snapshot: a cut or a time, optionally read through a pin. The History
// must hold an observation of the cut.
type Target struct {
	Cut  uint64
	AsOf int64
	Pin  string
}

func (t Target) getSnapshot() *cutlinev1.Snapshot {
	switch {
	case t.Pin != "":
		return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Pin{Pin: t.Pin}}
	case t.Cut != 0:
		return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: t.Cut}}
	default:
		return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: t.AsOf}}
	}
}

// ScanOptions select what a scan reads and how.
type ScanOptions struct {
	Target
	Keys keyspace.Range
	// Replica, if set, names the node that must answer.
	Replica string
	// PageDelay is the time that the client takes for each page.
	PageDelay time.Duration
	// ExtraTimeout extends the timeouts of the node and the client.
	ExtraTimeout time.Duration
	// ObservePage, if set, sees each page.
	ObservePage func(*replica.Page)
}

// Scan reads a snapshot through one node.
func (c *Client) Scan(options ScanOptions, done func(*checker.SnapshotRead)) {
	read := &checker.SnapshotRead{
		Client: c.name, Start: checker.ByteString(options.Keys.Start), End: checker.ByteString(options.Keys.End),
		Cut: options.Cut, AsOf: options.AsOf, Pin: options.Pin, Replica: options.Replica, Call: c.cluster.GetTimestamp(),
	}
	finish := func(err error) {
		c.recordSnapshotRead(read, err)
		done(read)
	}
	recordPage := func(page *replica.Page) {
		read.Rows = append(read.Rows, checker.ConvertRows(page.Rows...)...)
		if options.ObservePage != nil {
			options.ObservePage(page)
		}
	}
	target := chooseElement(c.random, c.nodes)
	reader := pageReader{target: target, timeout: attemptTimeout + options.ExtraTimeout, pageDelay: options.PageDelay, handlePage: recordPage}
	reader.readPages(&cutlinev1.ScanRequest{
		Range: &cutlinev1.KeyRange{Start: options.Keys.Start, End: options.Keys.End}, Snapshot: options.getSnapshot(),
		Replica: options.Replica, TimeoutMs: uint32((serverTimeout + options.ExtraTimeout).Milliseconds()),
	}, finish)
}

// recordSnapshotRead adds read, which has just ended with err, to the History.
func (c *Client) recordSnapshotRead(read *checker.SnapshotRead, err error) {
	read.Return = c.cluster.GetTimestamp()
	read.Outcome = checker.ClassifyError(err)
	if err != nil {
		read.Rows = nil
		read.Error = err.Error()
	}
	c.cluster.History.SnapshotReads = append(c.cluster.History.SnapshotReads, read)
}

// CreatePin pins target under name without a TTL. The record is nil unless err is.
func (c *Client) CreatePin(name string, target Target, done func(record *checker.Pin, err error)) {
	c.CreateLimitedPin(name, target, keyspace.Range{}, done)
}

// CreateLimitedPin is CreatePin for keys.
func (c *Client) CreateLimitedPin(name string, target Target, keys keyspace.Range, done func(record *checker.Pin, err error)) {
	Request(chooseElement(c.random, c.nodes), 2*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
		running.Root.CreatePin(&cutlinev1.CreatePinRequest{
			Name: name, Snapshot: target.getSnapshot(), Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End},
		}, attemptTimeout, respond)
	}, func(_ *cutlinev1.Pin, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		record := &checker.Pin{
			Name: name, Cut: target.Cut, AsOf: target.AsOf, Start: checker.ByteString(keys.Start), End: checker.ByteString(keys.End), LiveFrom: c.cluster.GetTimestamp(),
		}
		c.cluster.History.Pins = append(c.cluster.History.Pins, record)
		done(record, nil)
	})
}

// DeletePin removes the pin of record.
func (c *Client) DeletePin(record *checker.Pin, done func(error)) {
	if record.LiveUntil == 0 {
		record.LiveUntil = c.cluster.GetTimestamp()
	}
	Request(chooseElement(c.random, c.nodes), 2*attemptTimeout, func(running *node.Node, respond func(struct{}, error)) {
		running.Root.DeletePin(record.Name, nil, attemptTimeout, func(err error) { respond(struct{}{}, err) })
	}, func(_ struct{}, err error) { done(err) })
}
