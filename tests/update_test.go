package tests

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// startCrossCellCluster declares quota/ and vm/, which are in different cells.
func startCrossCellCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	for _, prefix := range []string{"quota/", "vm/"} {
		c.runCommand("cell", "split", prefix+"0").requireExitCode(t, 0)
		c.runCommand("rule", "set", prefix, "--cross-cell").requireExitCode(t, 0)
	}
	return c
}

func TestCrossCellTxnCommands(t *testing.T) {
	c := startCrossCellCluster(t)
	runTxn := func(line string) commandResult { return c.runCommand(strings.Fields("txn " + line)...) }
	response := runTxn("if-absent vm/7 increment quota/42 6 max 8 put vm/7 host3 get vm/7").parseObject(t)
	revision := getInteger(t, response, "revision")
	requireRow(t, getObjects(t, getObjects(t, response, "results")[2], "rows")[0], "vm/7", "host3", revision)
	runTxn("if-absent vm/8 increment quota/42 6 max 8 put vm/8 host3 --home vm/8").requireExitCode(t, 4)
	runTxn("if-absent vm/7 increment quota/42 1").requireExitCode(t, 4)

	tooManyGroups := "put quota/42 0"
	for index := range cutlinev1.MaxTxnGroups {
		tooManyGroups += fmt.Sprintf(" put vm/%d x", index)
	}
	for line, expected := range map[string]string{
		"put quota/42 0 put disk/1 x":           `cutline rule set "disk/" --cross-cell`,
		"put quota/42 0 delete-prefix vm/":      "must be within one key group",
		"put quota/42 0 put vm/8 x --home vm/9": "is not a key of the transaction",
		tooManyGroups:                           "the limit is 32 key groups",
	} {
		if result := runTxn(line + " --output text"); result.exitCode != 2 || !strings.Contains(result.stderr, expected) {
			t.Errorf("expected exit code 2 and %q: %v", expected, result)
		}
	}
	results := getObjects(t, runTxn("if-absent vm/8 get quota/42 get vm/7").parseObject(t), "results")
	requireRow(t, getObjects(t, results[0], "rows")[0], "quota/42", "6", revision)
	requireRow(t, getObjects(t, results[1], "rows")[0], "vm/7", "host3", revision)
}

func TestUpdateLosesNoConcurrentChange(t *testing.T) {
	c := startCrossCellCluster(t)
	ctx := newContext(t, waitTimeout)
	const workerCount, updateCount = 6, 10
	keys := []string{"quota/1", "vm/1", "vm/2"}
	var workers sync.WaitGroup
	for worker := range workerCount {
		incrementAll := func(tx *client.Tx) error {
			values := make(map[string]bool)
			for offset := range keys {
				key := keys[(worker+offset)%len(keys)]
				row, err := tx.Get(key)
				if err != nil && !errors.Is(err, client.ErrNotFound) {
					return err
				}
				values[string(row.Value)] = true
				count, _ := strconv.Atoi(string(row.Value))
				tx.Put(key, []byte(strconv.Itoa(count+1)))
			}
			if len(values) > 1 {
				return errors.New("the values differ, which Update must hide")
			}
			return nil
		}
		workers.Go(func() {
			for range updateCount {
				if err := c.client.Update(ctx, incrementAll); err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	for _, key := range keys {
		row, err := c.client.Get(ctx, key)
		requireNoError(t, err)
		requireEqual(t, "the value of "+key, string(row.Value), strconv.Itoa(workerCount*updateCount))
	}
}

func TestUpdateCommitsNothingAfterError(t *testing.T) {
	c := startCrossCellCluster(t)
	ctx, errCanceled := newContext(t, waitTimeout), errors.New("canceled by the caller")
	for expected, finish := range map[error]func(*client.Tx) error{
		errCanceled: func(*client.Tx) error { return errCanceled },
		client.ErrConditionFailed: func(tx *client.Tx) error {
			tx.Increment("quota/1", 2, client.WithMax(1))
			return nil
		},
		client.ErrInvalid: func(tx *client.Tx) error {
			tx.Increment("vm/1", 1)
			return nil
		},
		client.ErrNotFound: func(tx *client.Tx) error {
			tx.Delete("vm/2")
			_, err := tx.Get("vm/2")
			return err
		},
	} {
		runCount := 0
		err := c.client.Update(ctx, func(tx *client.Tx) error {
			runCount++
			tx.Put("vm/1", []byte("1"))
			row, _ := tx.Get("vm/1")
			requireEqual(t, "the buffered value", string(row.Value), "1")
			return finish(tx)
		})
		_, getErr := c.client.Get(ctx, "vm/1")
		if !errors.Is(err, expected) || runCount != 1 || !errors.Is(getErr, client.ErrNotFound) {
			t.Errorf("Update ended with %v after %d runs, and the get with %v; expected %v", err, runCount, getErr, expected)
		}
	}
}

func TestCrossCellTxnChecksLeasesAndFencesInHome(t *testing.T) {
	c := startCrossCellCluster(t)
	ctx := newContext(t, waitTimeout)
	lease, err := c.client.GrantLease(ctx, time.Minute)
	requireNoError(t, err)
	txn := client.Txn{
		If:   []client.Condition{client.KeyAbsent("vm/lock")},
		Then: []client.Op{client.OpIncrement("quota/1", 1), client.OpPut("vm/lock", nil, client.WithLease(lease.ID))},
	}
	txn.HomeKey = "quota/1"
	_, err = c.client.Txn(ctx, txn)
	requireEqual(t, "the refusal of a lease outside the home", errors.Is(err, client.ErrInvalid), true)
	txn.HomeKey = ""
	acquired, err := c.client.Txn(ctx, txn)
	requireNoError(t, err)

	fence := client.WithFence(client.FencingToken{Lease: lease.ID, Key: "vm/lock", Revision: acquired.Revision})
	fenced := client.Txn{Then: []client.Op{client.OpPut("vm/1", nil), client.OpIncrement("quota/1", 1)}}
	_, err = c.client.Txn(ctx, fenced, fence)
	requireNoError(t, err)

	// The home rejects this takeover until the fence of the first holder is closed.
	successor, err := c.client.GrantLease(ctx, time.Minute)
	requireNoError(t, err)
	takeover := []client.Op{client.OpIncrement("quota/1", 1), client.OpPut("vm/lock", nil, client.WithLease(successor.ID))}
	_, err = c.client.Txn(ctx, client.Txn{Then: takeover})
	requireNoError(t, err)
	_, err = c.client.Txn(ctx, fenced, fence)
	requireEqual(t, "the refusal of the former holder", errors.Is(err, client.ErrConditionFailed), true)
	for key, expected := range map[string]uint64{"quota/1": 3, "vm/1": 1} {
		row, err := c.client.Get(ctx, key)
		requireNoError(t, err)
		requireEqual(t, "the version of "+key, row.Version, expected)
	}
}

func TestCrossCellTxnOverLimitHasNoEffect(t *testing.T) {
	c := startCrossCellCluster(t)
	ctx := newContext(t, waitTimeout)
	var puts, gets []client.Op
	for index := range cutlinev1.MaxTxnGroups {
		key := fmt.Sprint("vm/", index)
		puts = append(puts, client.OpPut(key, make([]byte, 60<<10)))
		gets = append(gets, client.OpGet(key))
	}
	for _, operations := range [][]client.Op{puts, gets} {
		result, err := c.client.Txn(ctx, client.Txn{Then: operations})
		requireNoError(t, err)
		requireEqual(t, "the result count", len(result.Results), cutlinev1.MaxTxnGroups)
	}
	for _, key := range []string{"vm/0", "vm/1", "vm/2"} {
		_, err := c.client.Put(ctx, key, make([]byte, cutlinev1.MaxValueBytes))
		requireNoError(t, err)
	}
	// The limit is exceeded by the votes together, and then by one of them.
	for _, reads := range [][]client.Op{gets[:3], {gets[0], gets[0], gets[0]}} {
		writes := []client.Op{client.OpIncrement("quota/1", 1), client.OpPut("vm/new", nil)}
		_, err := c.client.Txn(ctx, client.Txn{Then: append(writes, reads...)})
		requireEqual(t, fmt.Sprintf("the class of the error %v", err), errors.Is(err, client.ErrInvalid), true)
		_, err = c.client.Txn(ctx, client.Txn{If: []client.Condition{client.KeyAbsent("quota/1"), client.KeyAbsent("vm/new")}})
		requireNoError(t, err)
	}
}
