package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/client"
)

// Shard is a prefix with a placement rule. The first len(regionNames) shards never move.
type Shard struct{ prefix, region string }

const (
	registerCount = 6
	counterCount  = 3
	groupCount    = 3
	coldKeyCount  = 50
	counterBound  = 400_000
)

var (
	workersPerNode  int
	checkedKeys     = client.Prefix("pc/")
	shards          = []Shard{{"pc/a/", "r00"}, {"pc/b/", "r01"}, {"pc/c/", "r02"}, {"pc/m/", "r00"}, {"pc/n/", "r01"}}
	mirrorsByPrefix = map[string][]string{"a/": {"r01", "r02"}, "b/": {"r00"}, "m/": {"r02"}}
	probeSuffixes   = []string{"a-probe", "h-probe", "z-probe"}
	groupSuffixes   = []string{"optional", "tag", "x", "y"}
	splitSuffixes   = []string{
		"cold/10",
		"cold/25",
		"cold/40",
		"counter/0",
		"counter/1",
		"counter/2",
		"group/0/",
		"group/1/",
		"group/2/",
		"h",
		"register/1",
		"register/2",
		"register/3",
		"register/4",
		"register/5",
	}
)

// Workload issues operations on keys, and records them.
type Workload struct {
	*Cluster
	lastOperationID atomic.Int64
	// latestCause is a recent acknowledged write of any worker, on a key that is never deleted.
	latestCause atomic.Pointer[KeyRevision]
	// observedRevisions maps a key to its last revision that any worker has seen.
	observedRevisions sync.Map
}

// Worker issues one operation at a time.
type Worker struct {
	*Workload
	random *rand.Rand
	node   *Node
	store  *client.Client
}

func (c *Cluster) createRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(c.settings.seed, uint64(stream)))
}

// startWorkers starts workers and probes that run until ctx ends. A third of the workers use only
// one node, so that isolated and deposed replicas keep receiving requests.
func (w *Workload) startWorkers(ctx context.Context, running *sync.WaitGroup) {
	for nodeIndex, node := range w.nodes {
		stores := []*client.Client{
			node.store,
			createClient(w.listPreferredEndpoints(node), false),
			createClient(w.listPreferredEndpoints(node), true),
		}
		for index := range workersPerNode {
			worker := &Worker{w, w.createRandom(1000 + nodeIndex*workersPerNode + index), node, stores[index%len(stores)]}
			running.Go(func() {
				for ctx.Err() == nil {
					worker.runRandomOperation()
					time.Sleep(time.Millisecond)
				}
			})
		}
	}
	for _, shard := range shards {
		for index, suffix := range probeSuffixes {
			node := w.listRegionNodes(shard.region)[index]
			worker := &Worker{Workload: w, node: node, store: createClient(w.listPreferredEndpoints(node), false)}
			running.Go(func() {
				for ctx.Err() == nil {
					operation := worker.createOperation("probe", shard.prefix+suffix)
					operation.addPut(operation.Group)
					worker.runOperation(operation, 2*time.Second, worker.sendWrite)
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
	}
}

func (w *Worker) createOperation(kind, group string) *Operation {
	return &Operation{ID: w.lastOperationID.Add(1), Kind: kind, Group: group}
}

func (o *Operation) addPut(key string) {
	o.Writes = append(o.Writes, Write{Type: writePut, Key: key, Value: formatValue(o.ID)})
}

func (o *Operation) addIncrement(key string, sign int64) {
	o.Writes = append(o.Writes, Write{Type: writeIncrement, Key: key, Delta: sign * o.ID, Bound: counterBound + 2*o.ID})
}

func (o *Operation) addDelete(key string) {
	o.Writes = append(o.Writes, Write{Type: writeDelete, Key: key})
}

func (w *Worker) addCondition(operation *Operation, key string) {
	observed, _ := w.observedRevisions.Load(key)
	revision, _ := observed.(int64)
	operation.Conditions = append(operation.Conditions, KeyRevision{key, revision})
}

func (w *Worker) chooseShard() Shard {
	for _, shard := range shards {
		if shard.region == w.node.region && w.random.IntN(2) == 0 {
			return shard
		}
	}
	return chooseElement(w.random, shards)
}

func (w *Worker) runRandomOperation() {
	prefix := w.chooseShard().prefix
	register := fmt.Sprintf("%sregister/%d", prefix, w.random.IntN(registerCount))
	counter := fmt.Sprintf("%scounter/%d", prefix, w.random.IntN(counterCount))
	group := fmt.Sprintf("%sgroup/%d/", prefix, w.random.IntN(groupCount))
	sign := int64(2*w.random.IntN(2) - 1)
	timeout := chooseElement(w.random, []time.Duration{100, 500, 1000, 2000, 4000}) * time.Millisecond
	operation, send := w.createOperation("", register), w.sendWrite
	switch choice := w.random.IntN(100); {
	case choice < 20:
		operation.Kind, send = "get", w.sendGet
		operation.Group = chooseElement(w.random,
			[]string{register, register, counter, prefix + chooseElement(w.random, probeSuffixes)})
	case choice < 25:
		operation.Kind, send = "replica-get", w.sendGet
	case choice < 28:
		operation.Kind, send = "list", w.sendList
	case choice < 35:
		operation.Kind, operation.Group = "put", fmt.Sprintf("%scold/%02d", prefix, w.random.IntN(coldKeyCount))
		operation.addPut(operation.Group)
	case choice < 45:
		operation.Kind = "put"
		operation.addPut(register)
	case choice < 55:
		operation.Kind = "conditional-put"
		w.addCondition(operation, register)
		operation.addPut(register)
	case choice < 60:
		operation.Kind = "delete"
		if sign > 0 {
			w.addCondition(operation, register)
		}
		operation.addDelete(register)
	case choice < 75:
		operation.Kind, operation.Group = "increment", counter
		operation.addIncrement(counter, sign)
	case choice < 83:
		operation.Kind, operation.Group, send = "read-transaction", group, w.sendTransaction
	default:
		operation.Kind, operation.Group, send = "transaction", group, w.sendTransaction
		if w.random.IntN(2) == 0 {
			w.addCondition(operation, group+"tag")
		}
		operation.addPut(group + "tag")
		operation.addIncrement(group+"x", sign)
		operation.addIncrement(group+"y", -sign)
		if w.random.IntN(2) == 0 {
			operation.addPut(group + "optional")
		} else {
			operation.addDelete(group + "optional")
		}
	}
	w.runOperation(operation, timeout, w.chooseTransport(operation, send))
}

func (w *Worker) runOperation(
	operation *Operation,
	timeout time.Duration,
	send func(context.Context, *Operation) error,
) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	operation.CallTime = w.recorder.getElapsed()
	err := send(ctx, operation)
	operation.ReturnTime = w.recorder.getElapsed()
	switch {
	case err == nil:
		operation.Outcome = outcomeSucceeded
	case errors.Is(err, client.ErrConditionFailed):
		operation.Outcome = outcomeConditionFailed
	case errors.Is(err, client.ErrNotFound):
		operation.Outcome = outcomeNotFound
	case errors.Is(err, client.ErrRefused), isEtcdRefusal(err):
		operation.Outcome = outcomeRefused
	case errors.Is(err, client.ErrInvalid) && operation.Kind != "replica-get":
		operation.Outcome = outcomeRefused
		w.recorder.addViolation("api", "valid operation %+v failed: %v", *operation, err)
	default:
		operation.Outcome = outcomeUnknown
	}
	for _, row := range operation.Reads {
		w.observedRevisions.Store(row.Key, row.Revision)
	}
	if err == nil && len(operation.Writes) > 0 {
		write := KeyRevision{operation.Writes[0].Key, operation.Revision}
		w.observedRevisions.Store(write.Key, write.Revision)
		if !strings.Contains(write.Key, "/register/") {
			w.latestCause.Store(&write)
		}
	}
	w.recorder.updateHistory(func(history *History) { history.Operations = append(history.Operations, *operation) })
}

// attachCause orders operation after the latest write of another worker and all revisions that w.store has seen.
func (w *Worker) attachCause(operation *Operation) client.WriteOption {
	if cause := w.latestCause.Load(); cause != nil && operation.Kind != "probe" {
		operation.Cause = *cause
	}
	operation.AfterRevision = max(operation.Cause.Revision, w.store.GetHighestRevision())
	return client.AfterRevision(operation.Cause.Revision)
}

func (w *Worker) sendWrite(ctx context.Context, operation *Operation) (err error) {
	options := []client.WriteOption{w.attachCause(operation)}
	for _, condition := range operation.Conditions {
		options = append(options, client.IfRevision(condition.Revision))
	}
	switch write := &operation.Writes[0]; write.Type {
	case writePut:
		value := padValue(write.Value)
		operation.Revision, err = w.store.Put(ctx, write.Key, value, options...)
		clear(value) // The caller may reuse it now.
	case writeDelete:
		operation.Revision, err = w.store.Delete(ctx, write.Key, options...)
	case writeIncrement:
		options = append(options, client.WithMin(-write.Bound), client.WithMax(write.Bound))
		write.Counter, operation.Revision, err = w.store.Increment(ctx, write.Key, write.Delta, options...)
	}
	return err
}

func (w *Worker) sendGet(ctx context.Context, operation *Operation) error {
	var options []client.ReadOption
	if operation.Kind == "replica-get" {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		options = append(options, client.FromReplica(chooseElement(w.random, w.listRegionNodes(w.node.region)).name))
	}
	row, err := w.store.Get(ctx, operation.Group, options...)
	// A replica-get can also fail as not found because the node has no replica, so the message decides.
	if err == nil ||
		errors.Is(err, client.ErrNotFound) &&
			strings.Contains(err.Error(), fmt.Sprintf("key %q does not exist", operation.Group)) {
		row.Key = operation.Group
		operation.Reads = []Row{convertRow(row)}
		return nil
	}
	return err
}

func (w *Worker) sendList(ctx context.Context, operation *Operation) error {
	result := Row{Key: operation.Group}
	for row, err := range w.store.List(ctx, client.Prefix(operation.Group[:len(operation.Group)-1]), 0) {
		if err != nil {
			return err
		}
		if row.Key == operation.Group {
			result = convertRow(row)
		}
	}
	operation.Reads = []Row{result}
	return nil
}

// sendTransaction reads all keys of the group in both branches, and then writes in the success branch.
func (w *Worker) sendTransaction(ctx context.Context, operation *Operation) error {
	var transaction client.Txn
	for _, suffix := range groupSuffixes {
		transaction.Then = append(transaction.Then, client.OpGet(operation.Group+suffix))
	}
	for _, condition := range operation.Conditions {
		transaction.If = append(transaction.If, client.CompareRevision(condition.Key, client.Equal, condition.Revision))
		transaction.Else = transaction.Then[:len(groupSuffixes):len(groupSuffixes)]
	}
	for _, write := range operation.Writes {
		switch write.Type {
		case writePut:
			transaction.Then = append(transaction.Then, client.OpPut(write.Key, padValue(write.Value)))
		case writeDelete:
			transaction.Then = append(transaction.Then, client.OpDelete(write.Key))
		case writeIncrement:
			transaction.Then = append(transaction.Then,
				client.OpIncrement(write.Key, write.Delta, client.WithMin(-write.Bound), client.WithMax(write.Bound)))
		}
	}
	var options []client.WriteOption
	if len(operation.Writes) > 0 {
		options = append(options, w.attachCause(operation))
	}
	result, err := w.store.Txn(ctx, transaction, options...)
	if err != nil {
		return err
	}
	for index, suffix := range groupSuffixes {
		row := Row{Key: operation.Group + suffix}
		if rows := result.Results[index].Rows; len(rows) > 0 {
			row = convertRow(rows[0])
		}
		operation.Reads = append(operation.Reads, row)
	}
	if !result.Succeeded {
		return client.ErrConditionFailed
	}
	operation.Revision = result.Revision
	for index := range operation.Writes {
		operation.Writes[index].Counter = result.Results[len(groupSuffixes)+index].Counter
	}
	return nil
}

func (s Shard) getSuffix() string { return strings.TrimPrefix(s.prefix, checkedKeys.Start) }
