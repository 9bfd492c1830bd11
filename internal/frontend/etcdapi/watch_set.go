package etcdapi

import (
	"bytes"
	"iter"
	"math"

	"github.com/muralto/cutline/internal/model/keyspace"
)

type watchGroup map[*watch]struct{}

// watchSet finds the watches of a key. Its zero value is empty.
type watchSet struct {
	// byKey holds the watches of single keys, and ranges all others.
	byKey  map[string]watchGroup
	ranges watchGroup
	count  int
}

func (s *watchSet) getCount() int { return s.count }

func (s *watchSet) addWatch(added *watch) {
	if s.byKey == nil {
		s.byKey = map[string]watchGroup{}
		s.ranges = watchGroup{}
	}
	if added.keys.IsSingleKey() && s.byKey[string(added.keys.Start)] == nil {
		s.byKey[string(added.keys.Start)] = watchGroup{}
	}
	s.findGroup(added)[added] = struct{}{}
	s.count++
}

func (s *watchSet) findGroup(member *watch) watchGroup {
	if member.keys.IsSingleKey() {
		return s.byKey[string(member.keys.Start)]
	}
	return s.ranges
}

// removeWatch ignores a watch that s lacks. It may be called during listWatches.
func (s *watchSet) removeWatch(removed *watch) {
	group := s.findGroup(removed)
	if _, isMember := group[removed]; !isMember {
		return
	}
	delete(group, removed)
	s.count--
	if len(group) == 0 && removed.keys.IsSingleKey() {
		delete(s.byKey, string(removed.keys.Start))
	}
}

func (s *watchSet) listWatches() iter.Seq[*watch] {
	return func(yield func(*watch) bool) {
		for member := range s.ranges {
			if !yield(member) {
				return
			}
		}
		for _, group := range s.byKey {
			for member := range group {
				if !yield(member) {
					return
				}
			}
		}
	}
}

func (s *watchSet) visitWatchesOf(key []byte, visit func(*watch)) {
	for member := range s.byKey[string(key)] {
		visit(member)
	}
	for member := range s.ranges {
		if member.keys.Contains(key) {
			visit(member)
		}
	}
}

// buildQuery returns a query that covers the next events of each watch. s must not be empty.
func (s *watchSet) buildQuery() *eventQuery {
	query := &eventQuery{first: math.MaxInt64}
	isFirst := true
	for member := range s.listWatches() {
		query.first = min(query.first, member.nextRevision)
		query.withPrevious = query.withPrevious || member.withPrevious
		if isFirst {
			query.keys = member.keys
		}
		query.keys = coverRanges(query.keys, member.keys)
		isFirst = false
	}
	return query
}

// coverRanges returns the least range that contains both.
func coverRanges(left, right keyspace.Range) keyspace.Range {
	if bytes.Compare(right.Start, left.Start) < 0 {
		left.Start = right.Start
	}
	if len(left.End) > 0 && right.EndsAfter(left.End) {
		left.End = right.End
	}
	return left
}
