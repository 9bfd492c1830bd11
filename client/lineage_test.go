package client

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// recoveredLineage has one recovery of the keys of the prefix "b".
var recoveredLineage = &cutlinev1.Lineage{Version: 1, Forks: []*cutlinev1.Fork{{Id: 7, Start: []byte("b"), End: []byte("c"), LostAfter: 100}}}

// reportLineage returns once c has received lineage from node.
func reportLineage(t *testing.T, c *Client, node *fakeNode, lineage *cutlinev1.Lineage) {
	node.lineage.Store(lineage)
	_, err := c.Put(t.Context(), "a", nil)
	checkError(t, err, nil)
}

func TestNodeThatLacksForkServesOnlyOtherKeys(t *testing.T) {
	t.Parallel()
	const timeout = 300 * time.Millisecond
	node := startNode(t, &fakeNode{handleTxn: func(context.Context) (*cutlinev1.TxnResponse, error) { return new(cutlinev1.TxnResponse), nil }})
	// A put with a lease is a unary call.
	leasedPut := &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Put{Put: &cutlinev1.TxnPut{Key: []byte("b"), Lease: 1}}}
	leasedTxn := &cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{leasedPut}}
	c := connectClient(t, node)
	reportLineage(t, c, node, recoveredLineage)
	for _, later := range []*cutlinev1.Lineage{recoveredLineage, {RootRecoveredAt: 1}} {
		reportLineage(t, c, node, new(cutlinev1.Lineage))
		if _, err := c.Put(limitTime(t, timeout), "b", nil); err == nil {
			t.Fatal("the put of a recovered key has succeeded")
		}
		if _, err := c.ExecuteTxn(limitTime(t, timeout), leasedTxn); err == nil {
			t.Fatal("the put of a recovered key with a lease has succeeded")
		}
		_, err := c.Get(limitTime(t, timeout), "b")
		checkError(t, err, ErrRefused)
		reportLineage(t, c, node, later)
		_, err = c.Put(t.Context(), "b", nil)
		checkError(t, err, nil)
		_, err = c.ExecuteTxn(t.Context(), leasedTxn)
		checkError(t, err, nil)
	}
}

func TestResultFromBeforeReportOfForkIsRepeated(t *testing.T) {
	t.Parallel()
	node := new(fakeNode)
	attemptCount := int64(0)
	node.handleOperation = func(operation *cutlinev1.Operation) *cutlinev1.Result {
		if string(operation.Key) == "b" {
			node.lineage.Store(recoveredLineage)
			attemptCount++
		}
		return &cutlinev1.Result{Revision: attemptCount}
	}
	c := connectClient(t, startNode(t, node))
	reportLineage(t, c, node, recoveredLineage)
	reportLineage(t, c, node, new(cutlinev1.Lineage))
	if revision, err := c.Put(t.Context(), "b", nil); err != nil || revision < 2 {
		t.Fatalf("the put has the result of attempt %d and the error %v; expected a later attempt", revision, err)
	}
}

func TestUsesKeysCoversRangesAndTransactions(t *testing.T) {
	buildTxn := func(lastKey string) *cutlinev1.Operation {
		put := &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Put{Put: &cutlinev1.TxnPut{Key: []byte("a")}}}
		read := &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Read{Read: &cutlinev1.TxnRead{Key: []byte(lastKey)}}}
		operation, failure := (&cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{put, read}}).BuildOperation()
		checkError(t, ConvertError(failure), nil)
		return operation
	}
	const list = cutlinev1.OperationType_OPERATION_TYPE_LIST
	for operation, expected := range map[*cutlinev1.Operation]bool{
		buildTxn("b"): true, buildTxn("c"): false, {Type: list, Key: []byte("a")}: true, {Type: list, End: []byte("b")}: false,
	} {
		if usesKeys(operation, Prefix("b")) != expected {
			t.Errorf("usesKeys of {%v} is not %t", operation, expected)
		}
	}
}

// tickingFeed sends progress events to its first watch.
type tickingFeed struct {
	cutlinev1.UnimplementedFeedServer
}

func (tickingFeed) Watch(stream cutlinev1.Feed_WatchServer) error {
	request, err := stream.Recv()
	for tick := byte(0); err == nil; tick++ {
		err = stream.Send(&cutlinev1.WatchResponse{Updates: []*cutlinev1.WatchUpdate{{Id: request.Start[0].Id, ResumeToken: []byte{tick}}}})
		time.Sleep(10 * time.Millisecond)
	}
	return err
}

// connectAfterWrite returns a client that has received revision, and a node that answers for every revision.
func connectAfterWrite(t *testing.T, revision int64, node *fakeNode) *Client {
	node.feed = tickingFeed{}
	node.handleOperation = func(*cutlinev1.Operation) *cutlinev1.Result {
		return &cutlinev1.Result{Revision: revision, Row: &cutlinev1.Row{Revision: 1}}
	}
	node.handleDigest = func(_ *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.DigestResponse]) error {
		return stream.Send(&cutlinev1.DigestResponse{Digest: make([]byte, 16)})
	}
	c := connectClient(t, startNode(t, node))
	reportLineage(t, c, node, new(cutlinev1.Lineage))
	return c
}

func TestRevisionFarAheadOfRecoveryIsExpired(t *testing.T) {
	t.Parallel()
	for lead, expected := range map[time.Duration]error{time.Second: nil, time.Minute: ErrExpired} {
		revision := fakeClusterTime + lead.Microseconds()
		node := new(fakeNode)
		node.handleGetCut = func(context.Context, *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
			return new(cutlinev1.Cut), nil
		}
		c := connectAfterWrite(t, revision, node)
		reportLineage(t, c, node, recoveredLineage)

		_, err := c.WaitForCut(t.Context(), "b", revision)
		checkError(t, err, expected)
		_, err = c.Get(t.Context(), "b", AtSnapshot(AsOf(revision)))
		checkError(t, err, expected)
		_, err = c.Digest(t.Context(), Prefix("b"), AsOf(revision))
		checkError(t, err, expected)
		for _, err := range c.Watch(t.Context(), Prefix("b"), WatchOptions{FromRevision: &revision}) {
			checkError(t, err, expected)
			break
		}
		for _, valid := range []struct {
			prefix   string
			revision int64
		}{{"a", revision}, {"b", 100}, {"b", revision + 1}} {
			_, err = c.Digest(t.Context(), Prefix(valid.prefix), AsOf(valid.revision))
			checkError(t, err, nil)
		}
	}
}

func TestCallsThatWaitAcrossRecoveryForLostRevisionAreExpired(t *testing.T) {
	t.Parallel()
	revision := fakeClusterTime + time.Minute.Microseconds()
	node := new(fakeNode)
	hasArrived, isRecovered := make(chan struct{}, 1), make(chan struct{})
	node.handleGetCut = func(context.Context, *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
		select {
		case hasArrived <- struct{}{}:
		default:
		}
		<-isRecovered
		return new(cutlinev1.Cut), nil
	}
	c := connectAfterWrite(t, revision, node)
	waitResult := make(chan error, 1)
	go func() {
		_, err := c.WaitForCut(t.Context(), "b", revision)
		waitResult <- err
	}()
	<-hasArrived
	var watchErr error
	for _, watchErr = range c.Watch(limitTime(t, longTimeout), Prefix("b"), WatchOptions{FromRevision: &revision}) {
		reportLineage(t, c, node, recoveredLineage)
	}
	close(isRecovered)
	checkError(t, watchErr, ErrExpired)
	checkError(t, <-waitResult, ErrExpired)
}
