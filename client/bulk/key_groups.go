package bulk

import (
	"bytes"
	"context"
	"errors"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// groupAligner moves the boundaries of a load to those of key groups. The consecutive rows of a group then share a
// batch, and so a revision, unless they exceed the limits of one.
type groupAligner struct{ keyspace.KeyGroups }

func fetchKeyGroups(ctx context.Context, store *client.Client) (groups groupAligner, _ error) {
	settings, err := store.GetSettings(ctx)
	// Any other error means that the caller has no grant, or that the node lacks the call.
	if errors.Is(err, client.ErrRefused) {
		return groups, err
	}
	for _, rule := range selectRules(settings.Rules, client.Range{}) {
		if rule.GroupDepth != 0 {
			groups.Rules = append(groups.Rules, keyspace.GroupRule{Prefix: rule.Prefix, Depth: int(rule.GroupDepth)})
		}
	}
	return groups, nil
}

// hasGroupsIn reports whether a key group may hold a key of keys.
func (a groupAligner) hasGroupsIn(keys client.Range) bool {
	return slices.ContainsFunc(a.Rules, func(rule keyspace.GroupRule) bool {
		return !client.Prefix(string(rule.Prefix)).Intersect(keys).IsEmpty()
	})
}

// findSharedGroup returns the prefix of the group that holds both keys, or nil.
func (a groupAligner) findSharedGroup(firstKey, secondKey []byte) []byte {
	if prefix := a.FindGroupPrefix(firstKey); bytes.HasPrefix(secondKey, prefix) {
		return prefix
	}
	return nil
}

// alignBatch returns proposed, the first batch of run, or a replacement that ends between two groups.
func (a groupAligner) alignBatch(proposed *batch, run []byte) *batch {
	following := cutlinev1.NewRowReader(run[len(proposed.encoded):])
	if !following.ReadRow() {
		return proposed
	}
	prefix := a.findSharedGroup(proposed.lastKey, following.Row.Key)
	if prefix == nil {
		return proposed
	}
	end := string(prefix)
	if bytes.HasPrefix(proposed.firstKey, prefix) {
		end = client.Prefix(end).End
	}
	aligned := batch{firstKey: proposed.firstKey, ended: proposed.ended}
	for rows := cutlinev1.NewRowReader(run); rows.ReadRow() && (end == "" || string(rows.Row.Key) < end); {
		aligned.encoded, aligned.lastKey = run[:len(run)-len(rows.GetRemainder())], rows.Row.Key
		aligned.rowCount++
		if aligned.rowCount > cutlinev1.MaxRowBatchRows || len(aligned.encoded) > cutlinev1.MaxRowBatchBytes {
			return proposed
		}
	}
	return &aligned
}

// splitLastGroup separates from run a copy of the rows of the group that the next run may continue: that of lastKey,
// the last key in the order of the input. lastGroup is empty if those rows already exceed a batch. It invalidates run.
func (a groupAligner) splitLastGroup(run, lastKey []byte) (completeGroups, lastGroup []byte) {
	prefix := a.FindGroupPrefix(lastKey)
	if prefix == nil {
		return run, nil
	}
	fromGroup, _ := skipRowsBelow(run, string(prefix))
	afterGroup, _ := skipRowsBelow(fromGroup, client.Prefix(string(prefix)).End)
	start, end := len(run)-len(fromGroup), len(run)-len(afterGroup)
	if end-start > cutlinev1.MaxRowBatchBytes {
		return run, nil
	}
	lastGroup = bytes.Clone(run[start:end])
	return slices.Delete(run, start, end), lastGroup
}

// alignRanges moves the boundaries between the adjacent parts to the starts of their groups, in place.
func (a groupAligner) alignRanges(parts []client.Range) []client.Range {
	aligned := parts[:1]
	for _, part := range parts[1:] {
		previous := &aligned[len(aligned)-1]
		part.Start = string(a.FindGroup([]byte(part.Start)).Start)
		if part.Start <= previous.Start {
			previous.End = part.End
		} else {
			previous.End = part.Start
			aligned = append(aligned, part)
		}
	}
	return aligned
}

// alignSections merges the sections that share a group, in place.
func (a groupAligner) alignSections(sections sectionList) sectionList {
	for index := len(sections) - 1; index > 0; index-- {
		if a.findSharedGroup(sections[index-1].highestKey, sections[index].lowestKey) != nil {
			sections[index-1].appendSection(sections[index])
			sections = slices.Delete(sections, index, index+1)
		}
	}
	return sections
}
