package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Promise names a guarantee. README.md defines each.
type Promise string

// The promises that Verify checks.
const (
	PromiseDurable       Promise = "durable"
	PromiseLinearizable  Promise = "linearizable"
	PromiseRefusal       Promise = "refusal"
	PromiseAtMostOnce    Promise = "at_most_once"
	PromiseAtomic        Promise = "atomic"
	PromiseSerializable  Promise = "strictly_serializable"
	PromiseConstantSum   Promise = "constant_sum"
	PromiseRevisionOrder Promise = "revision_order"
	PromiseCausalOrder   Promise = "causal_order"
	PromiseCutDense      Promise = "cut_dense"
	PromiseCutMonotonic  Promise = "cut_monotonic"
	PromiseCutFinal      Promise = "cut_final"
	PromiseCutSummary    Promise = "cut_summary"
	PromiseCutInclusion  Promise = "cut_inclusion"
	PromiseCutRead       Promise = "cut_read"
	PromiseAsOfRead      Promise = "as_of_read"
	PromiseBoundedRead   Promise = "bounded_read"
	PromiseRetention     Promise = "retention"
	PromiseLostInterval  Promise = "lost_interval"
	PromiseFeedOrder     Promise = "feed_order"
	PromiseFeedContent   Promise = "feed_content"
	PromiseFeedComplete  Promise = "feed_complete"
	PromiseFeedReplay    Promise = "feed_replay"
	PromiseNoEarlyExpiry Promise = "no_early_expiry"
	PromiseLeaseEnd      Promise = "lease_end"
	PromiseFencing       Promise = "fencing"
	PromiseNamespace     Promise = "namespace"
)

// Promises lists every Promise in the order of a printed report.
var Promises = []Promise{
	PromiseDurable, PromiseLinearizable, PromiseRefusal, PromiseAtMostOnce, PromiseAtomic, PromiseRevisionOrder,
	PromiseCausalOrder, PromiseCutDense, PromiseCutMonotonic, PromiseCutFinal, PromiseCutSummary,
	PromiseCutInclusion, PromiseCutRead, PromiseAsOfRead, PromiseBoundedRead, PromiseRetention, PromiseLostInterval,
	PromiseFeedOrder, PromiseFeedContent, PromiseFeedComplete, PromiseFeedReplay,
	PromiseNoEarlyExpiry, PromiseLeaseEnd, PromiseFencing, PromiseNamespace, PromiseSerializable, PromiseConstantSum,
}

// maxMessageCount bounds the messages that a Report keeps per promise, and the
// reasons for an inconclusive result.
const maxMessageCount = 5

// PromiseResult is the result for one promise.
type PromiseResult struct {
	CheckCount     int `json:"check_count"`
	ViolationCount int `json:"violation_count"`
	// Violations describes the first few violations.
	Violations []string `json:"violations,omitempty"`
}

// Report is the result of Verify.
type Report struct {
	Promises map[Promise]*PromiseResult `json:"promises"`
	// RequestCounts is keyed by request type and outcome, such as "put/ok".
	RequestCounts  map[string]int `json:"request_counts"`
	ViolationCount int            `json:"violation_count"`
	// InconclusiveCount is the number of reasons why the history proves too little.
	InconclusiveCount int `json:"inconclusive_count"`
	// Inconclusive describes the first few of these reasons.
	Inconclusive []string `json:"inconclusive,omitempty"`
}

func newReport() *Report {
	report := &Report{Promises: map[Promise]*PromiseResult{}, RequestCounts: map[string]int{}}
	for _, promise := range Promises {
		report.Promises[promise] = &PromiseResult{}
	}
	return report
}

// IsPassed reports whether the check was conclusive and found no violation.
func (r *Report) IsPassed() bool { return r.ViolationCount == 0 && r.InconclusiveCount == 0 }

// String returns the counts as a table, followed by the violations.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-34s %10s\n", "REQUEST/OUTCOME", "COUNT")
	for _, name := range slices.Sorted(maps.Keys(r.RequestCounts)) {
		fmt.Fprintf(&text, "%-34s %10d\n", name, r.RequestCounts[name])
	}
	fmt.Fprintf(&text, "\n%-34s %10s %10s\n", "PROMISE", "CHECKS", "VIOLATIONS")
	for _, promise := range Promises {
		fmt.Fprintf(&text, "%-34s %10d %10d\n", promise, r.Promises[promise].CheckCount, r.Promises[promise].ViolationCount)
	}
	text.WriteString("\n")
	for _, promise := range Promises {
		for _, message := range r.Promises[promise].Violations {
			fmt.Fprintf(&text, "violation of %s: %s\n", promise, message)
		}
	}
	for _, message := range r.Inconclusive {
		fmt.Fprintf(&text, "inconclusive: %s\n", message)
	}
	if r.IsPassed() {
		text.WriteString("PASS")
	} else {
		fmt.Fprintf(&text, "FAIL: %d violations, %d reasons for an inconclusive result", r.ViolationCount, r.InconclusiveCount)
	}
	return text.String()
}

// countCheck counts one check of promise, and returns isViolated.
func (r *Report) countCheck(promise Promise, isViolated bool) bool {
	r.Promises[promise].CheckCount++
	return isViolated
}

// checkPromise counts a check, adds a violation unless isKept, and returns isKept.
func (r *Report) checkPromise(promise Promise, isKept bool, format string, arguments ...any) bool {
	if r.countCheck(promise, !isKept) {
		r.addViolation(promise, format, arguments...)
	}
	return isKept
}

func (r *Report) countRequest(name string, outcome Outcome) {
	r.RequestCounts[name+"/"+string(outcome)]++
}

func (r *Report) addViolation(promise Promise, format string, arguments ...any) {
	result := r.Promises[promise]
	r.ViolationCount++
	result.ViolationCount++
	if len(result.Violations) < maxMessageCount {
		result.Violations = append(result.Violations, fmt.Sprintf(format, arguments...))
	}
}

func (r *Report) addInconclusive(format string, arguments ...any) {
	r.InconclusiveCount++
	if len(r.Inconclusive) < maxMessageCount {
		r.Inconclusive = append(r.Inconclusive, fmt.Sprintf(format, arguments...))
	}
}
