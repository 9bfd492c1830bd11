// Package sources selects the copies from which a group continues after a forced recovery. One rule ranks all copies of
// a key, whether they run or are only stored, and whichever group they belong to:
//
//  1. The lineage decides first. A copy with more of the recorded forks is later, and then one with a higher epoch.
//  2. Within a group, the last term and index decide, as in a Raft election.
//  3. Between groups, the committed revision decides. A split or a merge takes a revision above all that the former
//     owner has committed for the keys, so the later owner has the higher one.
//
// The rule refuses whenever its choice could drop something that another copy has, and that no recorded recovery has given
// up. The operator then names the source. For example, two recoveries of the root have missed each other, and the other one
// has recovered a cell. Both histories may have acknowledged writes since, and no term or revision orders them.
//
// testdata has a script for each case.
package sources

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// State tells where a Candidate is.
type State uint8

const (
	// Running is a replica that its node has loaded, or can load.
	Running State = iota
	// Abandoned is a checkpoint of a former disk ID, with its log.
	Abandoned
	// Fenced is a checkpoint that has applied its uncommitted entries in a term of its own.
	Fenced
)

// Candidate is a copy of some keys. One that is Running has all keys of the Request.
type Candidate struct {
	// Name is that of the node, followed by a colon and the path unless State is Running.
	Name    string
	State   State
	Group   directory.GroupID
	Keys    keyspace.Range
	Lineage directory.Lineage
	Epoch   directory.Epoch
	// LastTerm and LastIndex name the last entry of the log, and Revision is at most the last committed one.
	LastTerm, LastIndex uint64
	Revision            int64
	// LacksHistory is set if the copy has the current rows, but not all of their older versions.
	LacksHistory bool
}

// hasName reports whether name is that of c, or that of a directory above its path.
func (c *Candidate) hasName(name string) bool {
	return c.Name == name || strings.Contains(name, ":") && strings.HasPrefix(c.Name, strings.TrimSuffix(name, "/")+"/")
}

// Request describes one group without a majority.
type Request struct {
	Keys keyspace.Range
	// Recorded is the lineage of Keys in the directory.
	Recorded directory.Lineage
	// Candidates overlap Keys. Of equal ones, the first is selected.
	Candidates []*Candidate
	// Names are the choices of the operator, in order of preference. They apply only in place of a Refusal.
	Names []string
}

// Refusal is a sentence that tells why the operator must name the source, or is empty.
type Refusal string

// These are the values of Selection.Refusal.
const (
	UnknownFork   Refusal = "a copy is from a recovery that the directory lacks"
	MixedCopies   Refusal = "a stored checkpoint has later writes than the running replica, but only for some keys"
	LosingHistory Refusal = "the most recent copy has not yet copied older history that another one has"
)

// Part is the source of some keys.
type Part struct {
	Keys   keyspace.Range
	Source *Candidate
}

// Selection is the result of Select.
type Selection struct {
	// Parts divide Request.Keys, and are nil if some of those are in no copy. A Running source has the only part. With a
	// Refusal they are provisional, and Choices has the most recent copies among which the operator can select.
	Parts   []Part
	Refusal Refusal
	Choices []*Candidate
	// UnknownForks are those of the candidates that Request.Recorded lacks. The recovery records them as given up.
	UnknownForks directory.Lineage
	// SharedRevision is directory.Recovery.SharedRevision.
	SharedRevision int64
}

// Select applies the rule to request.
func Select(request Request) (selection Selection) {
	for _, candidate := range request.Candidates {
		selection.UnknownForks = selection.UnknownForks.Extend(request.ListUnknownForks(candidate))
	}
	ranked := request.omitOutrankedFences()
	selection.Parts = request.selectParts(func(keys keyspace.Range) *Candidate { return request.findNewest(keys, ranked) })
	switch {
	case selection.Parts == nil:
		return Selection{}
	case len(selection.UnknownForks) > 0:
		selection.Refusal = UnknownFork
	case isMixed(selection.Parts):
		selection.Refusal = MixedCopies
	case slices.ContainsFunc(selection.Parts, func(part Part) bool { return request.losesHistory(part, ranked) }):
		selection.Refusal = LosingHistory
	}
	if selection.Refusal != "" {
		request.resolveRefusal(&selection)
	}
	selection.SharedRevision = request.findSharedRevision(selection)
	return selection
}

// ListUnknownForks returns the forks of candidate that concern r.Keys, and that the directory lacks.
func (r *Request) ListUnknownForks(candidate *Candidate) directory.Lineage {
	return candidate.Lineage.SelectRange(r.Keys.Intersect(candidate.Keys)).Subtract(r.Recorded)
}

// resolveRefusal applies r.Names, or else lists the choices.
func (r *Request) resolveRefusal(selection *Selection) {
	if named := r.selectParts(r.findNamed); named != nil && !isMixed(named) {
		selection.Parts, selection.Refusal = named, ""
		return
	}
	selection.Choices = r.listChoices()
	if isMixed(selection.Parts) {
		selection.Parts = []Part{{r.Keys, r.findNewest(r.Keys, filterCandidates(r.Candidates, isRunning))}}
	}
}

func isRunning(candidate *Candidate) bool { return candidate.State == Running }

// isMixed reports whether parts joins a running replica with a checkpoint, which no source can do.
func isMixed(parts []Part) bool {
	return len(parts) > 1 && slices.ContainsFunc(parts, func(part Part) bool { return isRunning(part.Source) })
}

func filterCandidates(candidates []*Candidate, isKept func(*Candidate) bool) []*Candidate {
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate *Candidate) bool { return !isKept(candidate) })
}

// omitOutrankedFences returns the candidates without each fenced one whose lineage, or a later one, still runs. Its last
// term proves nothing, and the recovery that has fenced it has given up its writes.
func (r *Request) omitOutrankedFences() []*Candidate {
	running := r.findNewest(r.Keys, filterCandidates(r.Candidates, isRunning))
	return filterCandidates(r.Candidates, func(candidate *Candidate) bool {
		return candidate.State != Fenced || running == nil || r.compareLineages(r.Keys.Intersect(candidate.Keys), candidate, running) > 0
	})
}

// divideKeys divides r.Keys at each boundary of a candidate.
func (r *Request) divideKeys() []keyspace.Range {
	var boundaries [][]byte
	for _, candidate := range r.Candidates {
		boundaries = append(boundaries, candidate.Keys.Start, candidate.Keys.End)
	}
	boundaries = slices.DeleteFunc(boundaries, func(key []byte) bool { return !r.Keys.Contains(key) || bytes.Equal(key, r.Keys.Start) })
	slices.SortFunc(boundaries, bytes.Compare)
	return r.Keys.Divide(slices.CompactFunc(boundaries, bytes.Equal))
}

// selectParts returns the results of findSource for all keys, or nil if one of those is nil.
func (r *Request) selectParts(findSource func(keyspace.Range) *Candidate) (parts []Part) {
	for _, keys := range r.divideKeys() {
		switch source, last := findSource(keys), len(parts)-1; {
		case source == nil:
			return nil
		case last >= 0 && parts[last].Source == source:
			parts[last].Keys.End = keys.End
		default:
			parts = append(parts, Part{keys, source})
		}
	}
	return parts
}

// findNamed returns the most recent copy of keys with the first of r.Names that has any, or nil.
func (r *Request) findNamed(keys keyspace.Range) *Candidate {
	for _, name := range r.Names {
		if named := r.findNewest(keys, filterCandidates(r.Candidates, func(candidate *Candidate) bool { return candidate.hasName(name) })); named != nil {
			return named
		}
	}
	return nil
}

// findNewest returns the most recent of candidates that has all of keys, or nil.
func (r *Request) findNewest(keys keyspace.Range, candidates []*Candidate) *Candidate {
	candidates = filterCandidates(candidates, func(candidate *Candidate) bool { return candidate.Keys.Includes(keys) })
	if len(candidates) == 0 {
		return nil
	}
	latest := slices.MaxFunc(candidates, func(left, right *Candidate) int { return r.compareLineages(keys, left, right) })
	candidates = filterCandidates(candidates, func(candidate *Candidate) bool { return r.compareLineages(keys, candidate, latest) == 0 })
	newestOfGroups := filterCandidates(candidates, func(candidate *Candidate) bool {
		return !slices.ContainsFunc(candidates, func(other *Candidate) bool {
			return other.Group == candidate.Group && compareLogs(other, candidate) > 0
		})
	})
	return slices.MaxFunc(newestOfGroups, func(left, right *Candidate) int { return cmp.Compare(left.Revision, right.Revision) })
}

// compareLineages is step 1 of the rule.
func (r *Request) compareLineages(keys keyspace.Range, left, right *Candidate) int {
	recorded := r.Recorded.SelectRange(keys)
	return cmp.Or(cmp.Compare(len(recorded.Subtract(right.Lineage)), len(recorded.Subtract(left.Lineage))), cmp.Compare(left.Epoch, right.Epoch))
}

// compareLogs is step 2. Of equal logs, it prefers one with its history, then one that need not be loaded, and then the
// one that is known to be committed further, which has the shorter lost interval.
func compareLogs(left, right *Candidate) int {
	return cmp.Or(
		cmp.Compare(left.LastTerm, right.LastTerm), cmp.Compare(left.LastIndex, right.LastIndex),
		compareFlags(!left.LacksHistory, !right.LacksHistory), compareFlags(isRunning(left), isRunning(right)),
		cmp.Compare(left.Revision, right.Revision),
	)
}

func compareFlags(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return 1
	}
	return -1
}

// losesHistory reports whether the source of part lacks history that one of candidates in its lineage has.
func (r *Request) losesHistory(part Part, candidates []*Candidate) bool {
	return part.Source.LacksHistory && slices.ContainsFunc(candidates, func(other *Candidate) bool {
		return !other.LacksHistory && other.Keys.Overlaps(part.Keys) && r.compareLineages(part.Keys, other, part.Source) == 0
	})
}

// listChoices returns each candidate that is, for some keys, the most recent of those with its lineage, its State and its
// completeness of history.
func (r *Request) listChoices() (choices []*Candidate) {
	for _, keys := range r.divideKeys() {
		for _, candidate := range r.Candidates {
			alike := filterCandidates(r.Candidates, func(other *Candidate) bool {
				own, foreign := candidate.Lineage.SelectRange(keys), other.Lineage.SelectRange(keys)
				return other.State == candidate.State && other.LacksHistory == candidate.LacksHistory && other.Epoch == candidate.Epoch &&
					len(own.Subtract(foreign))+len(foreign.Subtract(own)) == 0
			})
			if r.findNewest(keys, alike) == candidate && !slices.Contains(choices, candidate) {
				choices = append(choices, candidate)
			}
		}
	}
	slices.SortStableFunc(choices, func(left, right *Candidate) int {
		return cmp.Or(r.compareLineages(r.Keys, right, left), cmp.Compare(right.Revision, left.Revision))
	})
	return choices
}

// findSharedRevision returns the lowest LostAfter of the unknown forks and of the recorded ones that a source lacks, or 0 if
// there is none.
func (r *Request) findSharedRevision(selection Selection) int64 {
	differing := slices.Clone(selection.UnknownForks)
	for _, part := range selection.Parts {
		differing = append(differing, r.Recorded.SelectRange(part.Keys).Subtract(part.Source.Lineage)...)
	}
	if len(differing) == 0 {
		return 0
	}
	shared := int64(math.MaxInt64)
	for _, fork := range differing {
		shared = min(shared, fork.LostAfter)
	}
	return max(directory.MinSharedRevision, shared)
}
