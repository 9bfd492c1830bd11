package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/bench"
)

const etcdStartTimeout = 30 * time.Second

type etcdDriver struct {
	endpoints    []string
	clientCount  int
	isLeaderOnly bool
	batchSize    int
	senderCount  int
}

func (d *etcdDriver) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&d.endpoints, "endpoints", []string{"127.0.0.1:2379"}, "client addresses of the members, as `HOST:PORT,...`")
	flags.IntVar(&d.clientCount, "connections", 6, "number of clients, each connected to one member")
	flags.BoolVar(&d.isLeaderOnly, "leader-only", false, "connect all clients to the leader")
	flags.IntVar(&d.batchSize, "batch-size", 1, "maximum number of gets or puts in one Txn; 1 uses plain Get and Put")
	flags.IntVar(&d.senderCount, "batches-in-flight", 16, "with --batch-size above 1, outstanding Txns of gets, and of puts, per client")
}

func (d *etcdDriver) runBench(ctx context.Context, options bench.Options) (*bench.Result, error) {
	if d.batchSize < 1 || d.senderCount < 1 {
		return nil, fmt.Errorf("--batch-size is %d and --batches-in-flight is %d; both must be at least 1", d.batchSize, d.senderCount)
	}
	leader, err := waitForEtcdLeader(ctx, d.endpoints)
	if err != nil {
		return nil, err
	}
	endpoints := d.endpoints
	if d.isLeaderOnly {
		endpoints = []string{leader}
	}
	return runWithClients(ctx, options, d.clientCount, func(index int) (bench.Connection, error) {
		client, err := newEtcdClient(endpoints[index%len(endpoints)])
		if err != nil {
			return nil, err
		}
		if d.batchSize > 1 {
			return newBatchConnection(client, d.batchSize, d.senderCount), nil
		}
		return &goroutineConnection{blockingClient: client}, nil
	})
}

// waitForEtcdLeader returns the element of endpoints that belongs to the leader.
func waitForEtcdLeader(ctx context.Context, endpoints []string) (leader string, err error) {
	client, err := newEtcdClient(endpoints...)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	ctx, cancel := context.WithTimeout(ctx, etcdStartTimeout)
	defer cancel()
	err = waitUntil(ctx, func() bool {
		for _, leader = range endpoints {
			if status, err := client.Status(ctx, leader); err == nil && status.Leader == status.Header.MemberId {
				return true
			}
		}
		return false
	})
	if err != nil {
		return "", fmt.Errorf("find the leader among --endpoints %v: %w", endpoints, err)
	}
	return leader, nil
}

type etcdClient struct{ *clientv3.Client }

func newEtcdClient(endpoints ...string) (etcdClient, error) {
	// The generator reports failed operations; the client would also log each one.
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	return etcdClient{client}, err
}

func (c etcdClient) executeOperation(operation *cutlinev1.Operation, timeout time.Duration) *cutlinev1.Result {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	switch response, err := c.Do(ctx, convertOperation(operation)); {
	case err != nil:
		return newFailure(err)
	case isGet(operation):
		return convertRows(response.Get().Kvs)
	default:
		return &cutlinev1.Result{Revision: response.Put().Header.Revision}
	}
}

func (c etcdClient) executeBatch(ctx context.Context, batch []queuedOperation) {
	operations := make([]clientv3.Op, len(batch))
	for index, queued := range batch {
		operations[index] = convertOperation(queued.operation)
	}
	response, err := c.Txn(ctx).Then(operations...).Commit()
	for index, queued := range batch {
		switch {
		case err != nil:
			queued.done(newFailure(err))
		case isGet(queued.operation):
			queued.done(convertRows(response.Responses[index].GetResponseRange().Kvs))
		default:
			queued.done(&cutlinev1.Result{Revision: response.Header.Revision})
		}
	}
}

// convertOperation returns a put or a linearizable get.
func convertOperation(operation *cutlinev1.Operation) clientv3.Op {
	if isGet(operation) {
		return clientv3.OpGet(string(operation.Key))
	}
	return clientv3.OpPut(string(operation.Key), string(operation.Value))
}

func convertRows(rows []*mvccpb.KeyValue) *cutlinev1.Result {
	if len(rows) == 0 {
		return new(cutlinev1.Result)
	}
	return newRowResult(rows[0].Key, rows[0].Value, rows[0].ModRevision)
}
