// Command placement manages VMs with transactions across cells. Each VM has a record, an entry in the index of its
// owner, and a share of the owner's quota. The three change together, so a bill from any cut adds up. Start `cutline dev`:
//
//	go run ./examples/placement init
//	go run ./examples/placement create vm-1 acme 6
//	go run ./examples/placement transfer vm-1 globex
//	go run ./examples/placement bill
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/muralto/cutline/client"
)

const (
	vmPrefix    = "placement/vm/"    // Each NAME holds a machine.
	indexPrefix = "placement/owner/" // Each OWNER/NAME is empty.
	quotaPrefix = "placement/quota/" // Each OWNER counts the cores in use.

	maxCoresPerOwner = 64
)

type machine struct {
	Owner     string `json:"owner"`
	CoreCount int64  `json:"core_count"`
}

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7400", "client addresses of nodes, separated by commas")
	flag.Parse()
	config := client.Config{Endpoints: strings.Split(*endpoints, ","), ClusterID: os.Getenv("CUTLINE_CLUSTER_ID")}
	store, err := client.New(config)
	if err == nil {
		err = errors.Join(runCommand(context.Background(), store, flag.Args()), store.Close())
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context, store *client.Client, arguments []string) error {
	switch {
	case strings.Contains(strings.Join(arguments, ""), "/"):
		return errors.New("a name must not contain a slash")
	case len(arguments) == 1 && arguments[0] == "init":
		return declarePrefixes(ctx, store)
	case len(arguments) == 4 && arguments[0] == "create":
		coreCount, err := strconv.ParseInt(arguments[3], 10, 64)
		if err != nil || coreCount <= 0 {
			return fmt.Errorf("CORES is %q; it must be a positive integer", arguments[3])
		}
		return createVM(ctx, store, arguments[1], machine{Owner: arguments[2], CoreCount: coreCount})
	case len(arguments) == 3 && arguments[0] == "transfer":
		return transferVM(ctx, store, arguments[1], arguments[2])
	case len(arguments) == 1 && arguments[0] == "bill":
		return printBill(ctx, store)
	}
	return errors.New("usage: placement init | create NAME OWNER CORES | transfer NAME OWNER | bill")
}

// declarePrefixes also gives each prefix its own cell, as growth would.
func declarePrefixes(ctx context.Context, store *client.Client) error {
	for _, prefix := range []string{vmPrefix, indexPrefix, quotaPrefix} {
		if _, err := store.SetRule(ctx, prefix, client.RuleSettings{CrossCell: true}); err != nil {
			return err
		}
		if _, err := store.SplitCell(ctx, prefix); err != nil {
			return err
		}
	}
	return nil
}

// createVM fails without effect if the name is in use, or the owner lacks the quota.
func createVM(ctx context.Context, store *client.Client, name string, vm machine) error {
	return store.Update(ctx, func(tx *client.Tx) error {
		if _, err := tx.Get(vmPrefix + name); err == nil {
			return fmt.Errorf("VM %q exists", name)
		} else if !errors.Is(err, client.ErrNotFound) {
			return err
		}
		return assignVM(tx, name, vm)
	})
}

func transferVM(ctx context.Context, store *client.Client, name, newOwner string) error {
	return store.Update(ctx, func(tx *client.Tx) error {
		row, err := tx.Get(vmPrefix + name)
		if err != nil {
			return err
		}
		var vm machine
		if err := json.Unmarshal(row.Value, &vm); err != nil || vm.Owner == newOwner {
			return err
		}
		tx.Delete(indexPrefix + vm.Owner + "/" + name)
		tx.Increment(quotaPrefix+vm.Owner, -vm.CoreCount)
		vm.Owner = newOwner
		return assignVM(tx, name, vm)
	})
}

// assignVM does not read the quota, so concurrent assignments to one owner do not conflict.
func assignVM(tx *client.Tx, name string, vm machine) error {
	encoded, err := json.Marshal(vm)
	tx.Put(vmPrefix+name, encoded)
	tx.Put(indexPrefix+vm.Owner+"/"+name, nil)
	tx.Increment(quotaPrefix+vm.Owner, vm.CoreCount, client.WithMax(maxCoresPerOwner))
	return err
}

// printBill prints the cores of each owner at the latest cut. It fails if the three prefixes disagree there.
func printBill(ctx context.Context, store *client.Client) error {
	cut, err := store.ResolveSnapshot(ctx, client.Between(indexPrefix, client.Prefix(vmPrefix).End), client.LatestCut())
	if err != nil {
		return err
	}
	coreCounts, err := sumIndexedCores(ctx, store, cut)
	if err != nil {
		return err
	}
	fmt.Printf("bill at %v\n", cut)
	for row, err := range store.Scan(ctx, client.Prefix(quotaPrefix), cut) {
		if err != nil {
			return err
		}
		owner := strings.TrimPrefix(row.Key, quotaPrefix)
		if string(row.Value) != strconv.FormatInt(coreCounts[owner], 10) {
			return fmt.Errorf("%s has VMs with %d cores, but uses %s of its quota", owner, coreCounts[owner], row.Value)
		}
		fmt.Printf("%s: %d cores\n", owner, coreCounts[owner])
		delete(coreCounts, owner)
	}
	if len(coreCounts) > 0 {
		return fmt.Errorf("these owners have cores, but use no quota: %v", coreCounts)
	}
	return nil
}

// sumIndexedCores returns the cores of each owner's VMs, and fails unless the index lists exactly those VMs.
func sumIndexedCores(ctx context.Context, store *client.Client, cut client.Snapshot) (map[string]int64, error) {
	isIndexed := map[string]bool{}
	for row, err := range store.Scan(ctx, client.Prefix(indexPrefix), cut) {
		if err != nil {
			return nil, err
		}
		isIndexed[row.Key] = true
	}
	coreCounts := map[string]int64{}
	for row, err := range store.Scan(ctx, client.Prefix(vmPrefix), cut) {
		var vm machine
		if err == nil {
			err = json.Unmarshal(row.Value, &vm)
		}
		if err != nil {
			return nil, err
		}
		indexKey := indexPrefix + vm.Owner + "/" + strings.TrimPrefix(row.Key, vmPrefix)
		if !isIndexed[indexKey] {
			return nil, fmt.Errorf("the index lacks %q", indexKey)
		}
		delete(isIndexed, indexKey)
		coreCounts[vm.Owner] += vm.CoreCount
	}
	if len(isIndexed) > 0 {
		return nil, fmt.Errorf("these entries of the index have no VM: %v", isIndexed)
	}
	return coreCounts, nil
}
