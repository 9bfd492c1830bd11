package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// NamespaceCall is a request to the one etcd namespace of a history.
type NamespaceCall struct {
	Call, Return Timestamp
	Outcome      Outcome
	// Value is what the call puts, which no other call does, or empty.
	Value ByteString
	// Revision is that of the response. HasChanged is set if the call itself has raised it.
	Revision   int64
	HasChanged bool
	// States holds all keys of the namespace, for each revision at which the call has read them.
	States map[int64][]*mvccpb.KeyValue
	// KeyCount, unless it is nil, is the result of a count of all keys at the only revision of States.
	KeyCount *int64
	// Events holds all events above EventsAfter, through EventsThrough, with their previous rows.
	Events                     []*mvccpb.Event
	EventsAfter, EventsThrough int64
}

// namespaceState holds the text of each row, by its key.
type namespaceState map[string]string

func formatNamespaceRow(row *mvccpb.KeyValue) string {
	if row == nil {
		return ""
	}
	return fmt.Sprintf("%.12q created %d modified %d version %d lease %d", row.Value, row.CreateRevision, row.ModRevision, row.Version, row.Lease)
}

// checkNamespace requires that each revision has one state, whoever reads it and whenever, also across recoveries. Without
// a recovery, revisions also follow real time, and each put has at most one. The calls are then linearizable in the order
// of their revisions.
func checkNamespace(history *History, report *Report) {
	states := map[int64]namespaceState{}
	for _, call := range history.NamespaceCalls {
		for _, revision := range slices.Sorted(maps.Keys(call.States)) {
			state := namespaceState{}
			for _, row := range call.States[revision] {
				state[string(row.Key)] = formatNamespaceRow(row)
			}
			addNamespaceState(states, revision, state, report)
			if call.KeyCount != nil {
				report.checkPromise(PromiseNamespace, *call.KeyCount == int64(len(state)),
					"revision %d has %d rows, but the count %d", revision, len(state), *call.KeyCount)
			}
		}
	}
	for _, call := range history.NamespaceCalls {
		checkNamespaceEvents(call, states, report)
	}
	checkNamespacePuts(history, report)
	if len(history.Recoveries) == 0 {
		checkNamespaceOrder(history.NamespaceCalls, report)
	}
}

func addNamespaceState(states map[int64]namespaceState, revision int64, state namespaceState, report *Report) {
	known, isKnown := states[revision]
	if !isKnown {
		states[revision] = maps.Clone(state)
		return
	}
	report.checkPromise(PromiseNamespace, maps.Equal(known, state), "revision %d has both the rows %v and %v", revision, known, state)
}

// checkNamespaceEvents requires an event for each revision, and replays the events from the first revision with a known state.
func checkNamespaceEvents(call *NamespaceCall, states map[int64]namespaceState, report *Report) {
	remaining := call.Events
	for revision := call.EventsAfter + 1; revision <= call.EventsThrough; revision++ {
		state := maps.Clone(states[revision-1])
		eventCount := 0
		for ; eventCount < len(remaining) && remaining[eventCount].Kv.ModRevision == revision; eventCount++ {
			if state != nil {
				applyNamespaceEvent(state, remaining[eventCount], report)
			}
		}
		if !report.checkPromise(PromiseNamespace, eventCount > 0, "the events after revision %d omit revision %d", call.EventsAfter, revision) {
			return
		}
		remaining = remaining[eventCount:]
		if state != nil {
			addNamespaceState(states, revision, state, report)
		}
	}
}

func applyNamespaceEvent(state namespaceState, event *mvccpb.Event, report *Report) {
	key, previous := string(event.Kv.Key), formatNamespaceRow(event.PrevKv)
	report.checkPromise(PromiseNamespace, previous == state[key],
		"the event of %q at revision %d has the previous row {%s}; expected {%s}", key, event.Kv.ModRevision, previous, state[key])
	if event.Type == mvccpb.Event_DELETE {
		delete(state, key)
	} else {
		state[key] = formatNamespaceRow(event.Kv)
	}
}

// checkNamespacePuts traces each value that was read to its call.
func checkNamespacePuts(history *History, report *Report) {
	writers, revisions := map[ByteString]*NamespaceCall{}, map[ByteString]int64{}
	var rows []*mvccpb.KeyValue
	for _, call := range history.NamespaceCalls {
		writers[call.Value] = call
		for _, revision := range slices.Sorted(maps.Keys(call.States)) {
			rows = append(rows, call.States[revision]...)
		}
		for _, event := range call.Events {
			rows = append(rows, event.Kv)
		}
	}
	for _, row := range rows {
		value := ByteString(row.Value)
		if value == "" {
			continue
		}
		writer := writers[value]
		report.checkPromise(PromiseNamespace, writer != nil && writer.Outcome != OutcomeRefused,
			"%q has the value %.12q, whose put was refused or never sent", row.Key, value)
		revisions[value] = cmp.Or(revisions[value], row.ModRevision)
		// A retry in a lost interval can take effect again.
		report.checkPromise(PromiseNamespace, revisions[value] == row.ModRevision || len(history.Recoveries) > 0,
			"the put of %.12q has the revisions %d and %d", value, revisions[value], row.ModRevision)
	}
}

func checkNamespaceOrder(calls []*NamespaceCall, report *Report) {
	answered := slices.DeleteFunc(slices.Clone(calls), func(call *NamespaceCall) bool { return call.Outcome != OutcomeOK })
	byCall := slices.SortedStableFunc(slices.Values(answered), func(left, right *NamespaceCall) int { return cmp.Compare(left.Call, right.Call) })
	slices.SortStableFunc(answered, func(left, right *NamespaceCall) int { return cmp.Compare(left.Return, right.Return) })
	var highest int64
	for _, call := range byCall {
		for ; len(answered) > 0 && answered[0].Return < call.Call; answered = answered[1:] {
			highest = max(highest, answered[0].Revision)
		}
		report.checkPromise(PromiseNamespace, call.Revision > highest || call.Revision == highest && !call.HasChanged,
			"the call at %d has revision %d after a response with revision %d", call.Call, call.Revision, highest)
	}
}
