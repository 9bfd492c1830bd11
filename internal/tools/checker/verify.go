package checker

import (
	"cmp"
	"maps"
	"slices"
)

const defaultStepLimit = 20_000_000

// Options configures Verify.
type Options struct {
	// MinimumCounts gives lower bounds for Report.RequestCounts. A history below
	// one of them is inconclusive. See NewMinimumCounts.
	MinimumCounts map[string]int
	// StepLimit bounds the model steps of one search for a linearization; a search
	// that reaches it is inconclusive. 0 means 20 million.
	StepLimit int

	// lacksFinalCut is set if the last writes need not be in any recorded cut.
	lacksFinalCut bool
}

// NewMinimumCounts requires count successful requests of every type, and count
// conditional puts that fail.
func NewMinimumCounts(count int) map[string]int {
	minimumCounts := map[string]int{"conditional_put/condition_failed": count}
	for _, name := range []string{
		"get", "list", "put", "conditional_put", "delete", "conditional_delete", "increment",
		"cut", "cut_wait", "cut_read", "as_of_read", "pin_read", "replica_read",
	} {
		minimumCounts[name+"/ok"] = count
	}
	return minimumCounts
}

// verifier holds the state of one call of Verify.
type verifier struct {
	history *History
	options Options
	report  *Report
	keys    []*keyHistory // sorted by key
	// cuts holds one observation per number, with ranges if any has them.
	cuts map[uint64]*CutObservation
	// positionedCuts is the observations with ranges, sorted by Return. Each has a
	// higher number than all before it.
	positionedCuts []*CutObservation
}

// Verify checks history against every Promise. For a conclusive result, the history
// must end with a linearizable read of every written key, and with a cut, including
// its ranges, that was awaited after the last write.
func Verify(history *History, options Options) *Report {
	report := verifyKeys(history, options)
	checkNamespace(history, report)
	return report
}

// verifyKeys checks the requests of the native API.
func verifyKeys(history *History, options Options) *Report {
	if len(history.Recoveries) > 0 {
		return verifyAcrossRecovery(history, options)
	}
	options.StepLimit = cmp.Or(options.StepLimit, defaultStepLimit)
	v := &verifier{history: history, options: options, report: newReport(), cuts: map[uint64]*CutObservation{}}
	for _, failure := range history.Failures {
		v.report.addInconclusive("%s", failure)
	}
	v.countRequests()
	v.checkCoverage()
	v.checkCuts()
	v.checkRetention()
	v.buildKeyHistories()
	for _, key := range v.keys {
		v.checkProvenance(key)
		v.checkRevisions(key)
		v.checkDurability(key)
		v.checkReadBounds(key)
		v.checkRealTimeOrder(key)
		v.checkRevisionOrder(key)
	}
	v.checkAtomicity()
	v.checkStrictSerializability()
	v.checkLedgers()
	v.checkRowResults()
	v.checkFeeds()
	v.checkLeases()
	return v.report
}

// CountRequests returns the Report.RequestCounts of history, and checks nothing.
func CountRequests(history *History) map[string]int {
	v := &verifier{history: history, report: newReport()}
	v.countRequests()
	return v.report.RequestCounts
}

func (v *verifier) countRequests() {
	v.countFeeds()
	v.countLeases()
	for _, operation := range v.history.Operations {
		if operation.Txn != 0 || operation.Client == leaseClientName {
			continue
		}
		name := string(operation.Kind)
		if operation.IfRevision != nil {
			name = "conditional_" + name
		}
		v.report.countRequest(name, operation.Outcome)
		for range operation.Repetitions {
			v.report.countRequest("repeated_"+string(operation.Kind), OutcomeOK)
		}
	}
	for _, read := range v.history.SnapshotReads {
		v.report.countRequest(string(read.getPromise()), read.Outcome)
		if read.Pin != "" {
			v.report.countRequest("pin_read", read.Outcome)
		}
		if read.Replica != "" {
			v.report.countRequest("replica_read", read.Outcome)
		}
	}
	for _, cut := range v.history.Cuts {
		v.report.countRequest("cut", cut.Outcome)
		if cut.WriteRevision != 0 {
			v.report.countRequest("cut_wait", cut.Outcome)
		}
	}
}

func (v *verifier) checkCoverage() {
	if len(v.history.Operations) == 0 {
		v.report.addInconclusive("the history has no operation")
	}
	for _, name := range slices.Sorted(maps.Keys(v.options.MinimumCounts)) {
		if count, minimum := v.report.RequestCounts[name], v.options.MinimumCounts[name]; count < minimum {
			v.report.addInconclusive("the count of %s is %d; the minimum is %d", name, count, minimum)
		}
	}
}

func (r *SnapshotRead) getPromise() Promise {
	if r.Bounds != nil {
		return PromiseBoundedRead
	}
	if r.Cut != 0 {
		return PromiseCutRead
	}
	return PromiseAsOfRead
}
