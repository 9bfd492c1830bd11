package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	placementTenantCount = 10_000
	// placementVMCount is the number of VMs of each tenant.
	placementVMCount    = 1000
	placementValueBytes = 100
)

// placementCase is a transaction that increments the counter of a tenant, and puts one of its VMs.
type placementCase struct {
	name string
	// The callers share clientCount clients. The transactions of one client have their coordinators on one loop.
	callerCount, clientCount int
	// The keys are in one group if both prefixes are equal.
	counterPrefix, vmPrefix string
	// tenantCount tenants are selected with a Zipf distribution of exponent 1, and vmCount VMs of each uniformly.
	tenantCount, vmCount int
}

// measureCrossCellTransactions compares transactions of one and of two key groups, on a running cluster.
func (e *environment) measureCrossCellTransactions(ctx context.Context) (caseCount int, _ error) {
	return e.timePlacements(ctx, []placementCase{
		{"one-group/client", 1, 1, "quota/", "quota/", placementTenantCount, placementVMCount},
		{"two-groups/client", 1, 1, "quota/", "vm/", placementTenantCount, placementVMCount},
		{"one-group/client-2048", 2048, 1, "quota/", "quota/", placementTenantCount, placementVMCount},
		{"two-groups/client-2048", 2048, 1, "quota/", "vm/", placementTenantCount, placementVMCount},
		{"two-groups/12-clients-4096", 4096, 12, "quota/", "vm/", placementTenantCount, placementVMCount},
		{"two-groups-hot-counter/client-2048", 2048, 1, "quota/", "vm/", 1, placementTenantCount * placementVMCount},
		{"two-groups-hot-lock/client-64", 64, 1, "quota/", "vm/", 1, 1},
	})
}

// measureCrossRegionTransactions times transactions from the region of their home, whose other group is 70 ms away.
func measureCrossRegionTransactions(ctx context.Context, e *environment) (string, error) {
	e.configureCluster = func(config *devcluster.Config) { config.RegionCount = 2 }
	e.maxNodeCount = 2 * nodeCount
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	for _, prefix := range []string{"r00/", "r01/"} {
		if err := e.declareTenantGroups(ctx, prefix); err != nil {
			return "", err
		}
		for _, key := range listTenantSplitKeys(prefix) {
			if _, err := e.client.SplitCell(ctx, string(key)); err != nil {
				return "", err
			}
		}
	}
	regional, err := client.New(client.Config{Endpoints: e.cluster.ListEndpoints()[:nodeCount]})
	if err != nil {
		return "", err
	}
	_ = e.client.Close() // It has no call in progress.
	e.client = regional
	caseCount, err := e.timePlacements(ctx, []placementCase{
		{"two-regions/client", 1, 1, "r00/", "r01/", placementTenantCount, placementVMCount},
		{"two-regions/client-256", 256, 1, "r00/", "r01/", placementTenantCount, placementVMCount},
	})
	return fmt.Sprintf("cases=%d", caseCount), err
}

// tenantLayout is a provision.LayoutSource with the cells of listTenantSplitKeys for each of its prefixes.
type tenantLayout []string

func (l tenantLayout) BuildClusterLayout(regions []string, _ int) (_ []directory.Rule, splitKeys [][]byte, _ error) {
	for _, prefix := range l {
		splitKeys = append(splitKeys, listTenantSplitKeys(prefix)...)
	}
	return []directory.Rule{{Region: regions[0]}}, splitKeys, nil
}

// listTenantSplitKeys spreads the tenants under prefix over nine cells.
func listTenantSplitKeys(prefix string) (keys [][]byte) {
	for digit := 1; digit <= 9; digit++ {
		keys = append(keys, fmt.Append(nil, prefix, digit))
	}
	return keys
}

// startTenantCluster creates the cells of prefixes with the cluster, which spreads their leaders. After splits, one
// node would lead all of them until the balancer reacts.
func (e *environment) startTenantCluster(ctx context.Context, prefixes ...string) error {
	err := e.startCluster(ctx, provision.Plan{Workload: tenantLayout(prefixes)})
	for index := 0; index < len(prefixes) && err == nil; index++ {
		err = e.declareTenantGroups(ctx, prefixes[index])
	}
	return err
}

// declareTenantGroups gives each tenant under prefix a key group.
func (e *environment) declareTenantGroups(ctx context.Context, prefix string) error {
	_, err := e.client.SetRule(ctx, prefix, client.RuleSettings{GroupDepth: new(uint32(2)), CrossCell: true})
	return err
}

// timePlacements runs the cases that match -filter, and checks that the counters have counted each call once.
func (e *environment) timePlacements(ctx context.Context, cases []placementCase) (caseCount int, _ error) {
	expectedSum := 0
	for _, timed := range cases {
		if !strings.Contains(timed.name, e.filter) {
			continue
		}
		callCount, err := e.timePlacement(ctx, timed)
		if err != nil {
			return caseCount, err
		}
		caseCount++
		expectedSum += callCount
	}
	actualSum := 0
	for row, err := range e.client.List(ctx, client.Prefix(cases[0].counterPrefix), 0) {
		if err != nil {
			return caseCount, err
		}
		counter, _ := strconv.Atoi(string(row.Value)) // The value of a VM counts as 0.
		actualSum += counter
	}
	if actualSum != expectedSum {
		return caseCount, fmt.Errorf("the counters add up to %d after %d transactions", actualSum, expectedSum)
	}
	return caseCount, nil
}

// timePlacement uses e.client, and further clients of the first nodeCount nodes in turn.
func (e *environment) timePlacement(ctx context.Context, timed placementCase) (callCount int, _ error) {
	clients := []*client.Client{e.client}
	for len(clients) < timed.clientCount {
		added, err := client.New(client.Config{Endpoints: []string{e.cluster.ListEndpoints()[len(clients)%nodeCount]}})
		if err != nil {
			return 0, err
		}
		defer func() { _ = added.Close() }() // It has no call in progress.
		clients = append(clients, added)
	}
	value := []byte(strings.Repeat("v", placementValueBytes))
	return e.timeCalls(ctx, timed.name, timed.callerCount, math.MaxInt, func(ctx context.Context, index int) error {
		_, err := clients[index%len(clients)].Txn(ctx, timed.buildTxn(value))
		return err
	})
}

func (c placementCase) buildTxn(value []byte) client.Txn {
	tenant := strconv.Itoa(int(math.Pow(float64(c.tenantCount), rand.Float64())))
	return client.Txn{Then: []client.Op{
		client.OpIncrement(c.counterPrefix+tenant+"/used", 1),
		client.OpPut(c.vmPrefix+tenant+"/"+strconv.Itoa(rand.IntN(c.vmCount)), value),
	}}
}
