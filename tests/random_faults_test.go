package tests

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"hash"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/checker/recorder"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

var (
	faultDuration = flag.Duration("fault-duration", 30*time.Second, "how long TestRandomFaults injects faults")
	faultSeed     = flag.Uint64("fault-seed", 1, "seed of the faults and the workload of TestRandomFaults")
)

// maxRoundDuration bounds memory: each round's history is verified and discarded.
const maxRoundDuration = 2 * time.Minute

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	if deadline, hasDeadline := t.Deadline(); hasDeadline && time.Until(deadline) < *faultDuration*5/4 {
		t.Fatalf("-fault-duration is %v, but the test times out in %v; pass -timeout 0", *faultDuration, time.Until(deadline))
	}
	c := startCluster(t, devcluster.Config{RegionCount: 3, Plan: provision.Plan{CellCount: 8, Retention: 30 * time.Second}})
	c.splitCount, c.moveCount = 40, 4
	injector := &faultInjector{testCluster: c, random: rand.New(rand.NewPCG(*faultSeed, 0)), counts: map[string]int{}}
	roundCount := max(1, int((*faultDuration+maxRoundDuration-1)/maxRoundDuration))
	var finalPages []finalPage
	for round := range roundCount {
		t.Logf("round %d of %d, -fault-seed %d", round+1, roundCount, *faultSeed)
		history := c.recordAndVerify(*faultSeed+uint64(round), func() {
			for endTime := time.Now().Add(*faultDuration / time.Duration(roundCount)); time.Now().Before(endTime); {
				injector.sleepRandomly(500*time.Millisecond, 1500*time.Millisecond)
				injector.injectNextFault()
			}
			// recordAndVerify would also count the requests that succeed after the last fault.
			counts := c.recorder.CountRequests()
			for name, minimum := range recorder.NewMinimumCounts(10) {
				if counts[name] < minimum {
					t.Errorf("the count of %s during the faults is %d; expected at least %d", name, counts[name], minimum)
				}
			}
			c.waitUntilReplicated()
		})
		finalPages = append(finalPages, summarizeFinalPages(history)...)
	}
	t.Logf("faults: %v", injector.counts)
	// The faults of later rounds must not have changed the keys of earlier ones.
	for _, page := range finalPages {
		c.requireUnchanged(page)
	}
}

type fault struct {
	name       string
	inject     func(f *faultInjector, node devcluster.Node)
	isDiskLoss bool
}

// transientFaults end before they return, and lose no data.
var transientFaults = []fault{
	{name: "kill", inject: func(f *faultInjector, node devcluster.Node) { f.killTemporarily(node.Name) }},
	{name: "kill two", inject: func(f *faultInjector, node devcluster.Node) {
		if other := f.chooseNode(); other.Name != node.Name {
			f.killTemporarily(node.Name, other.Name)
		} else {
			f.killTemporarily(node.Name)
		}
	}},
	{name: "kill all", inject: func(f *faultInjector, _ devcluster.Node) { f.killTemporarily(f.listNames()...) }},
	{name: "restart", inject: func(f *faultInjector, node devcluster.Node) {
		requireNoError(f.t, f.StopNode(node.Name))
		f.restartNodes(node.Name)
	}},
	{name: "pause", inject: func(f *faultInjector, node devcluster.Node) {
		requireNoError(f.t, f.PauseNode(node.Name))
		f.sleepDuringFault()
		requireNoError(f.t, f.ResumeNode(node.Name))
	}},
	{name: "partition node", inject: func(f *faultInjector, node devcluster.Node) { f.partitionTemporarily(node.Name) }},
	{name: "partition region", inject: func(f *faultInjector, node devcluster.Node) { f.partitionTemporarily(node.Region) }},
}

var diskFaults = []fault{
	{name: "wipe", isDiskLoss: true, inject: func(f *faultInjector, node devcluster.Node) {
		f.killNodes(node.Name)
		f.replaceDataDirectory(node.Name, "")
		f.restartNodes(node.Name)
	}},
	{name: "roll back", isDiskLoss: true, inject: func(f *faultInjector, node devcluster.Node) {
		oldCopy := f.copyDataDirectory(node.Name)
		f.sleepDuringFault()
		f.killNodes(node.Name)
		f.replaceDataDirectory(node.Name, oldCopy)
		f.restartNodes(node.Name)
	}},
	{name: "corrupt", isDiskLoss: true, inject: func(f *faultInjector, node devcluster.Node) {
		f.killNodes(node.Name)
		// A separate generator keeps the fault sequence independent of the file count.
		random := rand.New(rand.NewPCG(f.random.Uint64(), 0))
		// With a low probability, mostly one file is damaged, which is harder to detect.
		oneInCount := []int{2, 32}[random.IntN(2)]
		for byteCount := 0; byteCount == 0; {
			byteCount = f.corruptFiles(node.Name, func(content []byte) []int {
				if random.IntN(oneInCount) != 0 {
					return nil
				}
				return []int{random.IntN(max(1, len(bytes.TrimRight(content, "\x00"))))}
			})
		}
		f.restartNodes(node.Name)
	}},
}

type faultInjector struct {
	*testCluster
	random *rand.Rand
	// remaining is a permutation of all faults, so that even a short run has many kinds.
	remaining []fault
	counts    map[string]int
}

// injectNextFault loses a disk only in a fully replicated cluster. Other faults may
// hit a cluster that is still recovering, also from a lost disk.
func (f *faultInjector) injectNextFault() {
	if len(f.remaining) == 0 {
		f.remaining = append(append(f.remaining, transientFaults...), diskFaults...)
		f.random.Shuffle(len(f.remaining), func(i, j int) { f.remaining[i], f.remaining[j] = f.remaining[j], f.remaining[i] })
	}
	next := f.remaining[0]
	f.remaining = f.remaining[1:]
	if next.isDiskLoss {
		f.waitUntilReplicated()
	}
	f.requireAllRunning()
	node := f.chooseNode()
	f.t.Logf("%s: %s (%s)", time.Now().UTC().Format("15:04:05.000"), next.name, node.Name)
	f.counts[next.name]++
	next.inject(f, node)
}

func (f *faultInjector) chooseNode() devcluster.Node {
	nodes := f.ListNodes()
	return nodes[f.random.IntN(len(nodes))]
}

func (f *faultInjector) sleepRandomly(minimum, maximum time.Duration) {
	time.Sleep(minimum + time.Duration(f.random.Int64N(int64(maximum-minimum))))
}

// sleepDuringFault covers outages below and above the election and lag thresholds.
func (f *faultInjector) sleepDuringFault() { f.sleepRandomly(100*time.Millisecond, 4*time.Second) }

func (f *faultInjector) killTemporarily(names ...string) {
	f.t.Logf("killing %v", names)
	f.killNodes(names...)
	f.sleepDuringFault()
	f.restartNodes(names...)
}

// partitionTemporarily sometimes also kills a node during the partition.
func (f *faultInjector) partitionTemporarily(name string) {
	requireNoError(f.t, f.Partition(name))
	f.sleepDuringFault()
	if f.random.IntN(3) == 0 {
		f.killTemporarily(f.chooseNode().Name)
	}
	requireNoError(f.t, f.Heal())
}

// finalPage summarizes one page of the final listing of a round.
type finalPage struct {
	keys   client.Range
	digest []byte
	// isUnsettled marks the keys of the round with a write or an expiry that may still take effect.
	isUnsettled map[string]bool
}

func summarizeFinalPages(history *checker.History) []finalPage {
	isUnsettled := map[string]bool{}
	var pages []finalPage
	for _, operation := range history.Operations {
		if operation.Outcome == checker.OutcomeUnknown || operation.ExpiresFrom != 0 {
			isUnsettled[string(operation.Key)] = true
		}
		if operation.Client != recorder.FinalClient || operation.Outcome != checker.OutcomeOK {
			continue
		}
		page := finalPage{keys: client.Between(string(operation.Key), string(operation.End)), isUnsettled: isUnsettled}
		digest := sha256.New()
		for _, row := range operation.Rows {
			page.hashRow(digest, string(row.Key), string(row.Value), row.Revision)
		}
		page.digest = digest.Sum(nil)
		pages = append(pages, page)
	}
	return pages
}

func (p finalPage) hashRow(digest hash.Hash, key, value string, revision int64) {
	if !p.isUnsettled[key] {
		fmt.Fprintf(digest, "%q %q %d\n", key, value, revision)
	}
}

func (c *testCluster) requireUnchanged(page finalPage) {
	c.t.Helper()
	digest := sha256.New()
	for row, err := range c.client.List(c.t.Context(), page.keys, 0) {
		requireNoError(c.t, err)
		page.hashRow(digest, row.Key, string(row.Value), row.Revision)
	}
	if !bytes.Equal(digest.Sum(nil), page.digest) {
		c.t.Fatalf("the keys in %q changed after the end of their round", page.keys)
	}
}
