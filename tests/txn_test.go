package tests

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// reserveCPUs fails with client.ErrConditionFailed if the quota is exhausted. Repeating it, also
// after client.ErrOutcomeUnknown, reserves nothing more.
func reserveCPUs(ctx context.Context, store *client.Client, tenant, vm string, count, quota int64) error {
	prefix := "tenant/" + tenant + "/"
	reservation := prefix + "vm/" + vm
	_, err := store.Txn(ctx, client.Txn{
		If: []client.Condition{client.KeyAbsent(reservation)},
		Then: []client.Op{
			client.OpIncrement(prefix+"cpus", count, client.WithMax(quota)),
			client.OpPut(reservation, []byte(strconv.FormatInt(count, 10))),
		},
		Else: []client.Op{client.OpGet(reservation)},
	})
	return err
}

// readTxnExample returns the first code block of language in docs/transactions.md.
func readTxnExample(t *testing.T, language string) string {
	page, err := os.ReadFile("../docs/transactions.md")
	requireNoError(t, err)
	_, rest, isFound := strings.Cut(string(page), "```"+language+"\n")
	requireEqual(t, "the presence of the example", isFound, true)
	block, _, _ := strings.Cut(rest, "```")
	return block
}

func maskRevisions(output string) string {
	return regexp.MustCompile(`revision \d{16}`).ReplaceAllString(output, "revision N")
}

func TestTxnCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("txn", "put", "tenant/42/a", "1", "put", "tenant/42/b", "2").requireExitCode(t, 2)
	for _, step := range strings.Split(readTxnExample(t, "console"), "$ cutline ")[1:] {
		line, expected, _ := strings.Cut(step, "\n")
		result := c.runCommand(append([]string{"--output", "text"}, strings.Fields(line)...)...)
		if !strings.Contains(maskRevisions(result.stdout+result.stderr), maskRevisions(expected)) || (result.exitCode == 4) != strings.HasPrefix(expected, "cutline:") {
			t.Fatalf("expected the output %q: %v", expected, result)
		}
	}

	response := c.runCommand("txn", "put", "tenant/42/a", "1", "increment", "tenant/42/n", "5", "delete", "tenant/42/cpus", "list", "tenant/42/").parseObject(t)
	revision, results := getInteger(t, response, "revision"), getObjects(t, response, "results")
	requireEqual(t, "the counter", getInteger(t, results[1], "value"), 5)
	requireEqual(t, "the number of deleted keys", getInteger(t, results[2], "deleted_count"), 1)
	requireRow(t, getObjects(t, results[3], "rows")[1], "tenant/42/n", "5", revision)
	c.runCommand("txn", "if-absent", "tenant/42/a", "put", "tenant/42/a", "2", "else", "put", "tenant/42/b", "else").requireExitCode(t, 4)
	requireEqual(t, "the row count at the transaction", len(c.runCommand("scan", "tenant/", "--as-of", fmt.Sprint(revision)).parseLines(t)), 2)
	requireEqual(t, "the row count before it", len(c.runCommand("scan", "tenant/", "--as-of", fmt.Sprint(revision-1)).parseLines(t)), 1)
	requireEqual(t, "the row count now", len(c.runCommand("list", "tenant/").parseLines(t)), 3)
	requireEqual(t, "the mismatch count", getInteger(t, c.runCommand("verify", "--as-of", fmt.Sprint(revision)).parseObject(t), "mismatch_count"), 0)

	c.runCommand("cell", "split", "tenant/43/").requireExitCode(t, 0)
	for _, line := range []string{
		"txn put tenant/41/a 1 put tenant/42/a 1", "txn put tenant/42/a", "txn update a", "txn get a if-absent a", "txn increment a x", "txn put a 1 delete a",
		"cell split tenant/42/m", "rule set tenant/ --group-depth 1", "rule set tenant/42/ --group-depth 3",
	} {
		c.runCommand(strings.Fields(line)...).requireExitCode(t, 2)
	}
	c.runCommand("txn", "put", "tenant/42/a", "1", "put", "tenant/42/z", "1").requireExitCode(t, 0)
	c.runCommand("rule", "delete", "tenant/").requireExitCode(t, 0)
	c.runCommand("txn", "put", "tenant/42/a", "1", "put", "tenant/42/z", "1").requireExitCode(t, 2)
	c.runCommand("cell", "split", "tenant/42/m").requireExitCode(t, 0)
}

func TestQuotaExampleSurvivesKillsAndSplits(t *testing.T) {
	t.Parallel()
	source, err := os.ReadFile("txn_test.go")
	requireNoError(t, err)
	requireEqual(t, "the presence of the documented function", strings.Contains(string(source), readTxnExample(t, "go")), true)
	c := startCluster(t, devcluster.Config{})
	ctx := newContext(t, waitTimeout)
	c.runCommand("rule", "set", "tenant/", "--group-depth", "2").requireExitCode(t, 0)

	// Each round raises the quota, and kills a node while the workers use it up.
	const tenantCount, quotaStep = 4, 600
	quota := 0
	for round, name := range c.listNames() {
		quota += quotaStep
		var workers sync.WaitGroup
		hasProgressed := make(chan struct{}, 2*tenantCount+1)
		for index := range 2 * tenantCount { // Two workers request each reservation.
			workers.Go(func() {
				defer func() { hasProgressed <- struct{}{} }()
				for vm := round * quotaStep / 3; ctx.Err() == nil; {
					err := reserveCPUs(ctx, c.client, strconv.Itoa(index%tenantCount), strconv.Itoa(vm), 3, int64(quota))
					if errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrInvalid) {
						return
					} else if err == nil {
						if vm++; index == 0 && vm%(quotaStep/3) == 20 {
							hasProgressed <- struct{}{}
						}
					}
				}
			})
		}
		<-hasProgressed
		c.killNodes(name)
		_, err := c.client.SplitCell(ctx, fmt.Sprintf("tenant/%d/", round+1))
		workers.Wait()
		requireNoError(t, err)
		c.restartNodes(name)
		c.waitUntilReplicated()
	}
	for tenant := range tenantCount {
		prefix := fmt.Sprintf("tenant/%d/", tenant)
		result, err := c.client.Txn(ctx, client.Txn{Then: []client.Op{client.OpGet(prefix + "cpus"), client.OpList(client.Prefix(prefix+"vm/"), 1)}})
		requireNoError(t, err)
		requireEqual(t, "the counter", string(result.Results[0].Rows[0].Value), strconv.Itoa(quota))
		requireEqual(t, "the reservation count", result.Results[1].Count, uint64(quota/3))
	}
}

func TestUnaryTxnRetryReturnsFirstResponseAfterRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	channel, err := grpc.NewClient(c.ListEndpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	requireNoError(t, err)
	defer channel.Close() //nolint:errcheck // no request is in flight
	store, ctx, key := cutlinev1.NewStoreClient(channel), newContext(t, waitTimeout), []byte("counter")
	revision := c.runWrite("put", string(key), "41")
	request := &cutlinev1.TxnRequest{
		Success: []*cutlinev1.TxnOperation{
			{Kind: &cutlinev1.TxnOperation_Read{Read: &cutlinev1.TxnRead{Key: key}}},
			{Kind: &cutlinev1.TxnOperation_Increment{Increment: &cutlinev1.TxnIncrement{Key: key, Delta: 1}}},
		},
		Options: &cutlinev1.WriteOptions{RequestId: []byte("0123456789abcdef"), Deadline: revision + cutlinev1.MaxTimeout.Microseconds()},
	}
	first, err := store.Txn(ctx, request)
	requireNoError(t, err)
	requireEqual(t, "the value that was read", string(first.Results[0].Rows[0].Value), "41")
	c.killNodes(c.listNames()...)
	c.restartNodes(c.listNames()...)
	c.waitUntilReplicated()
	retried, err := store.Txn(ctx, request)
	if err != nil || !proto.Equal(retried, first) {
		t.Fatalf("the retry returned %v and the error %v; expected %v", retried, err, first)
	}
	requireRow(t, c.runCommand("get", string(key)).parseObject(t), string(key), "42", first.Revision)

	request.Success[0].GetRead().Key = make([]byte, cutlinev1.MaxTxnBytes)
	if _, err := store.Txn(ctx, request); !strings.Contains(cutlinev1.FindError(err).GetMessage(), "the limit is 2097152") {
		t.Errorf("an oversized transaction ended with %v", err)
	}
}
