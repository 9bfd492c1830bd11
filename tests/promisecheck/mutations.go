package main

import (
	"fmt"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// Mutation corrupts a shallow copy of a valid History. It clones each slice that it changes.
type Mutation struct {
	name string
	// check must report a violation whose message contains expectedMessage.
	check, expectedMessage string
	// corrupt returns false if the history has no element whose change is certainly that violation.
	corrupt func(*History) bool
}

// mutateElement clones elements, and calls mutate on each from the middle on until it returns true.
func mutateElement[T any](elements *[]T, mutate func(*T) bool) bool {
	*elements = slices.Clone(*elements)
	for offset := range *elements {
		if mutate(&(*elements)[(len(*elements)/2+offset)%len(*elements)]) {
			return true
		}
	}
	return false
}

func removeMiddle[T any](elements []T) []T {
	return slices.Concat(elements[:len(elements)/2], elements[len(elements)/2+1:])
}

func mutateOperation(kind string, outcome Outcome, mutate func(*Operation)) func(*History) bool {
	return func(history *History) bool {
		return mutateElement(&history.Operations, func(operation *Operation) bool {
			if operation.Kind != kind || operation.Outcome != outcome {
				return false
			}
			mutate(operation)
			return true
		})
	}
}

func mutateFeed(isWatch bool, mutate func(*Feed)) func(*History) bool {
	return func(history *History) bool {
		return mutateElement(&history.Feeds, func(feed **Feed) bool {
			if (*feed).IsWatch != isWatch {
				return false
			}
			*feed = new(**feed)
			mutate(*feed)
			return true
		})
	}
}

// removeSnapshotRow removes, from one complete snapshot of all keys, the first row that isTarget accepts.
func removeSnapshotRow(history *History, isTarget func(*Snapshot, Row) bool) bool {
	return mutateElement(&history.Snapshots, func(snapshot *Snapshot) bool {
		index := slices.IndexFunc(snapshot.Rows, func(row Row) bool { return isTarget(snapshot, row) })
		if !snapshot.IsComplete || snapshot.Keys != checkedKeys || index < 0 {
			return false
		}
		snapshot.Rows = slices.Concat(snapshot.Rows[:index], snapshot.Rows[index+1:])
		return true
	})
}

// makeReadStale moves a get after the acknowledgement of a later write to its key, and keeps only that key.
func makeReadStale(history *History) bool {
	operations := history.Operations
	for index := len(operations) / 2; index < len(operations); index++ {
		read := operations[index]
		if read.Kind != "get" || read.Outcome != outcomeSucceeded || read.Reads[0].Revision == 0 {
			continue
		}
		for _, write := range operations[index:] {
			if write.Group == read.Group && len(write.Writes) > 0 && write.Outcome == outcomeSucceeded &&
				write.Revision > read.Reads[0].Revision {
				read.CallTime, read.ReturnTime = write.ReturnTime+1, write.ReturnTime+2
				history.Operations = slices.DeleteFunc(
					append(slices.Clone(operations), read),
					func(other Operation) bool { return other.Group != read.Group },
				)
				return true
			}
		}
	}
	return false
}

var mutations = []Mutation{
	{"lost write", "writes", "is in no cut", func(history *History) bool {
		index := slices.IndexFunc(history.Operations, func(operation Operation) bool {
			return operation.Kind == "put" && operation.Outcome == outcomeSucceeded
		})
		history.Log = slices.DeleteFunc(
			slices.Clone(history.Log),
			func(change Change) bool { return parseValue(change.Value) == history.Operations[index].ID },
		)
		return true
	}},
	{
		"refused write applied",
		"writes",
		"rejected write took effect",
		mutateOperation("increment", outcomeSucceeded, func(operation *Operation) { operation.Outcome = outcomeRefused }),
	},
	{"write applied twice", "writes", "more than once", func(history *History) bool {
		index := slices.IndexFunc(history.Log, func(change Change) bool { return parseValue(change.Value) != 0 })
		duplicate := history.Log[index]
		duplicate.Revision = history.Cuts[len(history.Cuts)-1].Watermark
		history.Log = append(slices.Clone(history.Log), duplicate)
		return true
	}},
	{
		"revision below its cause",
		"writes",
		"not above AfterRevision",
		mutateOperation("put", outcomeSucceeded, func(operation *Operation) { operation.AfterRevision = operation.Revision }),
	},
	{"stale read", "linearizability", "not linearizable", makeReadStale},
	{
		"false condition accepted",
		"linearizability",
		"not linearizable",
		mutateOperation("conditional-put", outcomeSucceeded, func(operation *Operation) {
			operation.Conditions = []KeyRevision{{operation.Group, 1}}
		}),
	},
	{"missing cut", "cuts", "delivered cut", func(history *History) bool {
		return mutateElement(&history.CutStreams, func(stream *[]CutObservation) bool {
			if len(*stream) < 3 { // A stream may end at any cut.
				return false
			}
			*stream = removeMiddle(*stream)
			return true
		})
	}},
	{"changed cut", "cuts", "changed after", func(history *History) bool {
		return mutateElement(&history.Cuts, func(cut *Cut) bool {
			isStreamed := slices.ContainsFunc(history.CutStreams, func(stream []CutObservation) bool {
				return uint64(len(stream)) >= cut.Number
			})
			if isStreamed {
				cut.SealedAt++
			}
			return isStreamed
		})
	}},
	{"decreasing position", "cuts", "decreases", func(history *History) bool {
		return mutateElement(
			&history.Cuts,
			func(cut *Cut) bool { cut.Positions = make([]int64, len(cut.Positions)); return true },
		)
	}},
	{"changed cut in a cache", "cut-queries", "differs", func(history *History) bool {
		return mutateElement(&history.CutQueries, func(query *CutQuery) bool { query.Hash++; return true })
	}},
	{"wrong cut for a number", "cut-queries", "GetCut", func(history *History) bool {
		return mutateElement(&history.CutQueries, func(query *CutQuery) bool {
			query.RequestedCut = query.Cut + 1
			return query.Method == "GetCut"
		})
	}},
	{"missing snapshot row", "snapshots", "not exact", func(history *History) bool {
		return removeSnapshotRow(history, func(snapshot *Snapshot, _ Row) bool { return snapshot.Cut != 0 })
	}},
	{"partial transaction", "atomicity", "partial transaction", func(history *History) bool {
		return removeSnapshotRow(history, func(_ *Snapshot, row Row) bool { return strings.HasSuffix(row.Key, "/x") })
	}},
	{"effect without cause", "causality", "without its cause", func(history *History) bool {
		writers := createChecker(history).writerByVersion
		return removeSnapshotRow(history, func(snapshot *Snapshot, row Row) bool {
			return snapshot.Cut == 0 && slices.ContainsFunc(snapshot.Rows, func(effect Row) bool {
				return effect.Key != row.Key && writers[KeyRevision{effect.Key, effect.Revision}].Cause.Key == row.Key
			})
		})
	}},
	{
		"gap in change feed",
		"feeds",
		"differs",
		mutateFeed(false, func(feed *Feed) { feed.Changes = removeMiddle(feed.Changes) }),
	},
	{"duplicate in watch", "feeds", "differs", mutateFeed(true, func(feed *Feed) {
		feed.Changes = slices.Concat(feed.Changes, feed.Changes[len(feed.Changes)-1:])
	})},
	{"premature progress", "feeds", "announced progress", mutateFeed(true, func(feed *Feed) {
		feed.Progress = slices.Concat([]Progress{{0, feed.Changes[0].Revision}}, feed.Progress)
	})},
	{"incomplete interval", "intervals", "differs", func(history *History) bool {
		return mutateElement(&history.Intervals, func(interval *Interval) bool {
			interval.Changes = nil
			return !slices.Equal(interval.From.Rows, interval.To.Rows)
		})
	}},
	{"gap in key history", "key-history", "expected", func(history *History) bool {
		return mutateElement(&history.KeyHistories, func(keyHistory *KeyHistory) bool {
			if len(keyHistory.Changes) < 3 {
				return false
			}
			keyHistory.Changes = removeMiddle(keyHistory.Changes)
			return true
		})
	}},
}

// testMutations returns an error unless each mutation that applies to the valid history is detected.
func testMutations(history *History) (detectedCount int, _ error) {
	var checks errgroup.Group
	checks.SetLimit(min(8, runtime.GOMAXPROCS(0)))
	for _, mutation := range slices.Concat(mutations, callMutations, transferMutations, globalKeyMutations, rangeMutations) {
		corrupted := *history
		if !mutation.corrupt(&corrupted) {
			fmt.Printf("the history has no element for mutation %q\n", mutation.name)
			continue
		}
		detectedCount++
		checks.Go(func() error {
			checker := createChecker(&corrupted)
			checker.isQuiet = true
			for _, violation := range checker.runCheck(mutation.check) {
				if strings.Contains(violation.Message, mutation.expectedMessage) {
					return nil
				}
			}
			return fmt.Errorf("check %q did not detect mutation %q", mutation.check, mutation.name)
		})
	}
	return detectedCount, checks.Wait()
}
