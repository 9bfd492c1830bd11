package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// The examples without an Output comment need a cluster: run `cutline dev` first.

func Example() {
	store, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = store.Close() }()
	ctx := context.Background()

	revision, err := store.Put(ctx, "policy/42", []byte("allow"))
	if err != nil {
		log.Fatal(err)
	}
	cut, err := store.WaitForCut(ctx, "policy/42", revision)
	if err != nil {
		log.Fatal(err)
	}
	for row, err := range store.Scan(ctx, client.Prefix("policy/"), client.AtCut(cut.Number)) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s = %s\n", row.Key, row.Value)
	}
}

func ExampleClient_Increment() {
	store, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = store.Close() }()

	switch used, _, err := store.Increment(context.Background(), "quota/acme/vms", 1, client.WithMax(100)); {
	case err == nil:
		fmt.Println("VMs in use:", used)
	case errors.Is(err, client.ErrConditionFailed):
		fmt.Println("the quota is exhausted")
	case errors.Is(err, client.ErrRefused):
		fmt.Println("not counted; it is safe to try again")
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("possibly counted; a new Increment might count twice")
	default:
		log.Fatal(err)
	}
}

func ExampleClient_Submit() {
	store, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = store.Close() }()

	const operationCount = 1000
	results := make(chan *cutlinev1.Result, operationCount) // The callback must not block.
	for index := range uint64(operationCount) {
		store.Submit(&cutlinev1.Operation{
			Id: index, Type: cutlinev1.OperationType_OPERATION_TYPE_PUT,
			Key: fmt.Appendf(nil, "vm/%d", index), Value: []byte("host-7"),
		}, 0, func(result *cutlinev1.Result) { results <- result })
	}
	for range operationCount {
		if result := <-results; result.Error != nil {
			fmt.Println(result.Id, client.ConvertError(result.Error))
		}
	}
}

func ExamplePrefix() {
	keys := client.Prefix("vm/")
	fmt.Println(keys.Start, keys.End, keys.Contains("vm/42"))
	// Output: vm/ vm0 true
}
