package tests

import (
	"cmp"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

var extraConformanceProgram = flag.String("conformance-program", "",
	"a further program for TestClientConformance: its command with absolute paths, separated by spaces; see docs/testing.md")

const (
	// The padding rows lie between placementCountKey and the VMs, so a scan that resumes at another cut miscounts.
	paddingRowCount  = 24
	paddingRowBytes  = 64 << 10
	requestCountKey  = "requests"
	schedulerLockKey = "lock/scheduler"
	scheduleKey      = "schedule"
)

// listConformancePrograms omits the languages whose programs are not built.
func (c *testCluster) listConformancePrograms() []*conformanceProgram {
	programs := []*conformanceProgram{c.newConformanceProgram("go", nil)}
	if python, err := findPython(); err != nil {
		c.t.Logf("skipping Python: %v", err)
	} else {
		for _, program := range []struct{ name, path string }{
			{"python-blocking", "../examples/python/placement.py"}, {"python-asyncio", "../python/tests/conformance_asyncio.py"},
		} {
			script, err := filepath.Abs(program.path)
			requireNoError(c.t, err)
			programs = append(programs, c.newConformanceProgram(program.name, []string{python, script}))
		}
	}
	if script, err := findNodeScript("conformance.js"); err != nil {
		c.t.Logf("skipping Node.js: %v", err)
	} else {
		programs = append(programs, c.newConformanceProgram("node", []string{"node", script}))
	}
	if command := strings.Fields(*extraConformanceProgram); len(command) > 0 {
		programs = append(programs, c.newConformanceProgram("extra", command))
	}
	return programs
}

// conformanceRun drives the programs, and records their answers.
type conformanceRun struct {
	*testCluster
	programs  []*conformanceProgram
	loops     []*commandLoop
	isStopped atomic.Bool

	mutex sync.Mutex
	// counterValues has the results of the increments of each counter.
	counterValues map[string][]int64
	// writtenRevisions has the acknowledged writes of each key in placementPrefix.
	writtenRevisions map[string][]int64
	// watchedRevisions has, for the name of each program, the same as its watch has printed them.
	watchedRevisions map[string]map[string][]int64
	// scheduleTokens has the token of each acknowledged write of scheduleKey, by its revision.
	scheduleTokens map[int64]int64
	// unknownWriteCounts has, for each token, the number of writes of scheduleKey with an unknown outcome.
	unknownWriteCounts map[int64]int
}

// commandLoop repeats one step in its own session.
type commandLoop struct {
	name      string
	stepCount atomic.Int64
	hasEnded  atomic.Bool
}

func (r *conformanceRun) startLoop(p *conformanceProgram, name string, interval time.Duration, runStep func(*conformanceSession) error) {
	loop := &commandLoop{name: name + " of " + p.name}
	r.loops = append(r.loops, loop)
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait) // It runs after the cleanup of the session.
	session := r.startSession(p)
	running.Go(func() {
		defer loop.hasEnded.Store(true)
		for !r.isStopped.Load() {
			if err := runStep(session); err != nil {
				if r.t.Context().Err() == nil {
					r.t.Errorf("the loop %s: %v", loop.name, err)
				}
				return
			}
			loop.stepCount.Add(1)
			time.Sleep(interval)
		}
	})
}

func (r *conformanceRun) incrementCounter(session *conformanceSession) error {
	var value int64
	if err := session.readIntegers("increment "+requestCountKey, &value); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counterValues[requestCountKey] = append(r.counterValues[requestCountKey], value)
	return nil
}

func (r *conformanceRun) placeVM(session *conformanceSession, name string) error {
	var count, revision int64
	if err := session.readIntegers("place "+name, &count, &revision); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counterValues[placementCountKey] = append(r.counterValues[placementCountKey], count)
	for _, key := range []string{placementCountKey, placementVMPrefix + name} {
		r.writtenRevisions[key] = append(r.writtenRevisions[key], revision)
	}
	return nil
}

func checkBill(session *conformanceSession) error {
	var vmCount, rowCount int64
	if err := session.readIntegers("bill", &vmCount, &rowCount); err != nil {
		return err
	}
	if expected := paddingRowCount + vmCount + min(vmCount, 1); rowCount != expected {
		return fmt.Errorf("a scan has %d rows and a count of %d; expected %d rows", rowCount, vmCount, expected)
	}
	return nil
}

func (r *conformanceRun) writeUnderLock(session *conformanceSession) error {
	var token int64
	if err := session.readIntegers("lock "+schedulerLockKey, &token); err != nil {
		return err
	}
	for range 3 {
		answer, err := session.runCommand("write " + scheduleKey)
		if err = cmp.Or(err, r.recordFencedWrite(token, answer)); err != nil {
			return err
		}
	}
	_, err := session.runCommand("unlock")
	return err
}

func (r *conformanceRun) recordFencedWrite(token int64, answer string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch revision, err := strconv.ParseInt(answer, 10, 64); {
	case err == nil:
		r.scheduleTokens[revision] = token
	case answer == "unknown":
		r.unknownWriteCounts[token]++
	case answer != "fenced":
		return fmt.Errorf("the answer to a write is %q", answer)
	}
	return nil
}

func (r *conformanceRun) startWatch(p *conformanceProgram) {
	watched := map[string][]int64{}
	r.mutex.Lock()
	r.watchedRevisions[p.name] = watched
	r.mutex.Unlock()
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait)
	session := r.startSession(p)
	running.Go(func() {
		line, err := session.runCommand("watch")
		for ; err == nil; line = session.answers.Text() {
			var key string
			var revision int64
			if _, err = fmt.Sscanln(line, &key, &revision); err != nil {
				break
			}
			r.mutex.Lock()
			watched[key] = append(watched[key], revision)
			r.mutex.Unlock()
			if !session.answers.Scan() {
				err = errors.New("the program has exited")
			}
		}
		if r.t.Context().Err() == nil {
			r.t.Errorf("the watch of %s has ended after %q: %v", p.name, line, err)
		}
	})
}

// waitUnlessFailed is waitUntil, but ends the test once a loop or a watch has failed.
func (r *conformanceRun) waitUnlessFailed(description string, check func() error) {
	waitUntil(r.t, description, func() error {
		if r.t.Failed() {
			r.t.FailNow()
		}
		return check()
	})
}

// waitForProgress waits until each loop has completed a step that it has started after this call.
func (r *conformanceRun) waitForProgress(situation string) {
	startTime := time.Now()
	var expectedCounts []int64
	var slowestLoop string
	for _, loop := range r.loops {
		expectedCounts = append(expectedCounts, loop.stepCount.Load()+2)
	}
	r.waitUnlessFailed("each loop makes progress "+situation, func() error {
		for index, loop := range r.loops {
			if loop.stepCount.Load() < expectedCounts[index] {
				slowestLoop = loop.name
				return fmt.Errorf("the loop %s does not", loop.name)
			}
		}
		return nil
	})
	r.t.Logf("each loop has made progress %s, in %v; the last was %s", situation, time.Since(startTime).Round(time.Millisecond), slowestLoop)
}

func (r *conformanceRun) setRelayModes(listRelays func(*conformanceProgram) []*relay, mode relayMode) {
	for _, p := range r.programs {
		for _, selected := range listRelays(p) {
			selected.setMode(mode)
		}
	}
}

func listNodeRelays(p *conformanceProgram) []*relay   { return p.nodeRelays }
func listCallerRelays(p *conformanceProgram) []*relay { return p.callerRelays }

// loseResponses drops responses until each loop has sent a request, runs action, and closes the connections.
func (r *conformanceRun) loseResponses(listRelays func(*conformanceProgram) []*relay, action func()) {
	r.setRelayModes(listRelays, relayDropsResponses)
	time.Sleep(300 * time.Millisecond)
	action()
	r.setRelayModes(listRelays, relayForwards)
}

func (r *conformanceRun) restartProxies(signal syscall.Signal) {
	for _, p := range r.programs {
		if p.proxy != nil {
			p.proxy.endProcess(signal)
			p.proxy.startProcess()
		}
	}
}

func (r *conformanceRun) injectFaults() {
	r.waitForProgress("without faults")
	r.loseResponses(listCallerRelays, func() {})
	r.waitForProgress("after lost responses to the programs")
	r.loseResponses(listNodeRelays, func() {})
	r.waitForProgress("after lost responses of the nodes")
	// The first proxy has committed the writes in progress, and the second receives them again.
	r.loseResponses(listCallerRelays, func() { r.restartProxies(syscall.SIGKILL) })
	r.waitForProgress("after a kill of the proxies")
	r.restartProxies(syscall.SIGTERM)
	r.waitForProgress("after a stop of the proxies")

	names := r.listNames()
	r.killNodes(names[0])
	r.waitForProgress("without the first node")
	r.restartNodes(names[0])
	r.waitUntilReplicated()
	// The clients have left the first node, and each is now on one of the others.
	for _, name := range names[1:] {
		requireNoError(r.t, r.PauseNode(name))
		r.waitForProgress("while " + name + " is paused")
		requireNoError(r.t, r.ResumeNode(name))
	}
	r.waitForProgress("after the faults")
}

func (r *conformanceRun) stopLoops() {
	r.isStopped.Store(true)
	r.waitUnlessFailed("the loops have ended", func() error {
		for _, loop := range r.loops {
			if !loop.hasEnded.Load() {
				return fmt.Errorf("the loop %s has not", loop.name)
			}
		}
		return nil
	})
}

// requireExactCounters requires that the n acknowledged increments of a counter have returned 1 to n, and that it is n.
func (r *conformanceRun) requireExactCounters() {
	for key, values := range r.counterValues {
		for index, value := range slices.Sorted(slices.Values(values)) {
			requireEqual(r.t, fmt.Sprintf("result %d of the %d increments of %s", index+1, len(values), key), value, int64(index+1))
		}
		row, err := r.client.Get(r.t.Context(), key)
		requireNoError(r.t, err)
		requireEqual(r.t, "the counter "+key, string(row.Value), strconv.Itoa(len(values)))
	}
}

// requireCompleteWatches requires that each watch has printed each acknowledged write once, in the order of its key.
func (r *conformanceRun) requireCompleteWatches() {
	// The watches have all writes once they have a later one of the same key group.
	const lastKey = placementVMPrefix + "last"
	revision, err := r.client.Put(r.t.Context(), lastKey, nil)
	requireNoError(r.t, err)
	r.writtenRevisions[lastKey] = []int64{revision}
	slices.Sort(r.writtenRevisions[placementCountKey])
	for name, watched := range r.watchedRevisions {
		r.waitUnlessFailed("the watch of "+name+" has caught up", func() error {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if watched[lastKey] == nil {
				return fmt.Errorf("it has %d of %d keys", len(watched), len(r.writtenRevisions))
			}
			requireEqual(r.t, "the number of keys in the watch of "+name, len(watched), len(r.writtenRevisions))
			for key, expected := range r.writtenRevisions {
				if !slices.Equal(watched[key], expected) {
					r.t.Fatalf("the watch of %s has the revisions %v of %s; expected %v", name, watched[key], key, expected)
				}
			}
			return nil
		})
	}
}

// requireOrderedHolders requires that no holder has written scheduleKey after a later one, and that each write of it is
// one that a program has reported as done or unknown.
func (r *conformanceRun) requireOrderedHolders() {
	missingTokens := maps.Clone(r.scheduleTokens)
	var previousToken int64
	for change, err := range r.client.History(r.t.Context(), scheduleKey) {
		requireNoError(r.t, err)
		token, err := strconv.ParseInt(string(change.Value), 10, 64)
		requireNoError(r.t, err)
		if token < previousToken {
			r.t.Fatalf("the holder %d has written at revision %d, after the holder %d", token, change.Revision, previousToken)
		}
		previousToken = token
		if missingTokens[change.Revision] == token {
			delete(missingTokens, change.Revision)
		} else if r.unknownWriteCounts[token]--; r.unknownWriteCounts[token] < 0 {
			r.t.Fatalf("the holder %d has written at revision %d, but has not reported it", token, change.Revision)
		}
	}
	requireEqual(r.t, "the number of acknowledged fenced writes that the history lacks", len(missingTokens), 0)
}

// requireFencedHolders cuts off a holder in each language until another client has its lock, and then makes it write.
func (r *conformanceRun) requireFencedHolders() {
	var sessions []*conformanceSession
	for _, p := range r.programs {
		sessions = append(sessions, r.startSession(p))
	}
	for _, session := range sessions {
		requireNoError(r.t, session.readIntegers("lock lock/"+session.name, new(int64)))
	}
	r.setRelayModes(listNodeRelays, relayDisconnects)
	for _, session := range sessions {
		lock, err := r.client.AcquireLock(newContext(r.t, waitTimeout), "lock/"+session.name, nil, time.Minute)
		requireNoError(r.t, err)
		_, err = r.client.Put(r.t.Context(), scheduleKey+"/"+session.name, []byte("successor"), client.WithFence(lock.Token))
		requireNoError(r.t, err)
	}
	r.setRelayModes(listNodeRelays, relayForwards)
	for _, session := range sessions {
		answer, err := session.runCommand("write " + scheduleKey + "/" + session.name)
		requireNoError(r.t, err)
		requireEqual(r.t, "the answer of the former holder "+session.name, answer, "fenced")
		row, err := r.client.Get(r.t.Context(), scheduleKey+"/"+session.name)
		requireNoError(r.t, err)
		requireEqual(r.t, "the value after the write of "+session.name, string(row.Value), "successor")
	}
}

func (r *conformanceRun) writePadding() {
	_, err := r.client.SetRule(r.t.Context(), placementPrefix, client.RuleSettings{GroupDepth: new(uint32(1))})
	requireNoError(r.t, err)
	value := make([]byte, paddingRowBytes)
	for index := range paddingRowCount {
		key := fmt.Sprintf("%spadding/%03d", placementPrefix, index)
		_, _ = rand.Read(value) // Compression must not shrink the scans.
		revision, err := r.client.Put(r.t.Context(), key, value)
		requireNoError(r.t, err)
		r.writtenRevisions[key] = []int64{revision}
	}
	r.waitForCompleteCut()
}

// TestClientConformance runs the programs of all languages against one cluster at once. Any error that reaches a
// program fails it, apart from the outcome of a fenced write.
func TestClientConformance(t *testing.T) {
	t.Parallel()
	r := &conformanceRun{
		testCluster:   startCluster(t, devcluster.Config{}),
		counterValues: map[string][]int64{}, writtenRevisions: map[string][]int64{}, watchedRevisions: map[string]map[string][]int64{},
		scheduleTokens: map[int64]int64{}, unknownWriteCounts: map[int64]int{},
	}
	r.writePadding()
	r.programs = r.listConformancePrograms()
	for _, p := range r.programs {
		vmCount := 0
		r.startWatch(p)
		r.startLoop(p, "increment", 30*time.Millisecond, r.incrementCounter)
		r.startLoop(p, "place", 30*time.Millisecond, func(session *conformanceSession) error {
			vmCount++
			return r.placeVM(session, fmt.Sprint(p.name, "-", vmCount))
		})
		r.startLoop(p, "bill", 300*time.Millisecond, checkBill)
		r.startLoop(p, "lock", 100*time.Millisecond, r.writeUnderLock)
	}
	r.injectFaults()
	r.stopLoops()
	r.requireExactCounters()
	r.requireCompleteWatches()
	r.requireOrderedHolders()
	r.requireFencedHolders()
	t.Logf("%d programs have made %d increments, %d placements and %d fenced writes",
		len(r.programs), len(r.counterValues[requestCountKey]), len(r.counterValues[placementCountKey]), len(r.scheduleTokens))
}
