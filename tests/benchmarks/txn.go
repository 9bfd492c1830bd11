package main

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const txnTenantCount = 1024

// txnShape is a transaction that increments a counter and puts putCount values.
type txnShape struct {
	name                 string
	putCount, valueBytes int
}

// measureTransactions times transactions through each interface.
func measureTransactions(ctx context.Context, e *environment) (string, error) {
	if err := e.startTenantCluster(ctx, "tenant/", "quota/", "vm/"); err != nil {
		return "", err
	}
	endpoint := e.cluster.ListEndpoints()[0]
	connection, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return "", err
	}
	defer func() { _ = connection.Close() }()

	fmt.Printf("%-40s %10s %9s %9s %14s\n", "shape/mode", "calls/s", "p50 ms", "p99 ms", "server CPU us")
	caseCount := 0
	timeCase := func(name string, callerCount int, execute func(ctx context.Context, prefix string) error) {
		if err == nil && strings.Contains(name, e.filter) {
			caseCount++
			_, err = e.timeCalls(ctx, name, callerCount, math.MaxInt, func(ctx context.Context, index int) error {
				return execute(ctx, fmt.Sprintf("tenant/%d/", index%txnTenantCount))
			})
		}
	}
	for _, s := range []txnShape{{"1-put-100B", 1, 100}, {"127-puts-8KiB", 127, 8 << 10}} {
		value := []byte(strings.Repeat("v", s.valueBytes))
		viaClient := func(ctx context.Context, prefix string) error {
			_, err := e.client.Txn(ctx, s.buildTxn(prefix, value))
			return err
		}
		timeCase(s.name+"/client", 1, viaClient)
		timeCase(s.name+"/grpc", 1, func(ctx context.Context, prefix string) error {
			operation, _ := s.buildTxn(prefix, value).BuildOperation() // viaClient has validated it.
			request, _ := operation.DecodeTxn()
			_, err := cutlinev1.NewStoreClient(connection).Txn(ctx, request)
			return err
		})
		timeCase(s.name+"/cli", 1, func(ctx context.Context, prefix string) error {
			arguments := []string{"--endpoints", endpoint, "txn", "increment", prefix + "quota", "1"}
			for index := range s.putCount {
				arguments = append(arguments, "put", fmt.Sprint(prefix, index), string(value))
			}
			return exec.CommandContext(ctx, e.binaryPath, arguments...).Run()
		})
		if s.putCount == 1 {
			timeCase(s.name+"/client-1024", 1024, viaClient)
		}
	}
	if err != nil {
		return "", err
	}
	crossCellCount, err := e.measureCrossCellTransactions(ctx)
	return fmt.Sprintf("cases=%d", caseCount+crossCellCount), err
}

func (s txnShape) buildTxn(prefix string, value []byte) client.Txn {
	txn := client.Txn{Then: []client.Op{client.OpIncrement(prefix+"quota", 1)}}
	for index := range s.putCount {
		txn.Then = append(txn.Then, client.OpPut(fmt.Sprint(prefix, index), value))
	}
	return txn
}
