package keyspace

import (
	"bytes"

	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// LeasePrefix starts the keys of the records of leases.
	LeasePrefix = "~cutline/leases/"
	// omitsLeasesFlag is added to the encoded depth of a GroupRule, which is far lower.
	omitsLeasesFlag = 1 << 16
)

// GroupRule declares that the keys with Prefix that are equal through their Depth-th
// slash form a key group. A key with fewer slashes is in no group of the rule.
type GroupRule struct {
	Prefix []byte
	Depth  int
	// OmitsLeases excludes each group that could hold a record of a lease, so that regions can divide those.
	OmitsLeases bool
}

// KeyGroups is an immutable set of declarations. Each group is the range of a prefix, so
// two groups are nested or disjoint, and the outermost one counts. A key that is in no
// declared group is a group by itself. The zero KeyGroups declares nothing.
type KeyGroups struct {
	// Version increases with each change of Rules.
	Version uint64
	Rules   []GroupRule
}

// findGroupPrefix returns the prefix of key that its group shares, or nil.
func (r GroupRule) findGroupPrefix(key []byte) []byte {
	if r.Depth <= 0 || !bytes.HasPrefix(key, r.Prefix) {
		return nil
	}
	length := 0
	for range r.Depth {
		index := bytes.IndexByte(key[length:], '/')
		if index < 0 {
			return nil
		}
		length += index + 1
	}
	length = max(length, len(r.Prefix))
	if shared := min(length, len(LeasePrefix)); r.OmitsLeases && string(key[:shared]) == LeasePrefix[:shared] {
		return nil
	}
	return key[:length:length]
}

// IsInsideGroup reports whether a range boundary at key would divide a group of r.
func (r GroupRule) IsInsideGroup(key []byte) bool {
	prefix := r.findGroupPrefix(key)
	return prefix != nil && len(prefix) < len(key)
}

// FindGroupPrefix returns the prefix of the group of key, or nil if none is declared. Each etcd namespace is a
// group without a declaration.
func (g KeyGroups) FindGroupPrefix(key []byte) (shortest []byte) {
	shortest = FindNamespacePrefix(key)
	for _, rule := range g.Rules {
		if prefix := rule.findGroupPrefix(key); prefix != nil && (shortest == nil || len(prefix) < len(shortest)) {
			shortest = prefix
		}
	}
	return shortest
}

// FindGroup returns the keys of the group of key.
func (g KeyGroups) FindGroup(key []byte) Range {
	if prefix := g.FindGroupPrefix(key); prefix != nil {
		return NewPrefixRange(prefix)
	}
	return NewKeyRange(key)
}

// IsInsideGroup reports whether a range boundary at key would divide a group.
func (g KeyGroups) IsInsideGroup(key []byte) bool {
	prefix := g.FindGroupPrefix(key)
	return prefix != nil && len(prefix) < len(key)
}

// AlignSplitKey returns a key that divides keys into two non-empty ranges and divides no
// group: candidate, or else the start or the end of its group. It returns nil if none of
// them qualifies.
func (g KeyGroups) AlignSplitKey(candidate []byte, keys Range) []byte {
	group := g.FindGroup(candidate)
	isInterior := func(key []byte) bool { return keys.Contains(key) && !bytes.Equal(key, keys.Start) }
	switch {
	case isInterior(group.Start):
		return group.Start
	case g.FindGroupPrefix(candidate) != nil && isInterior(group.End):
		return group.End
	}
	return nil
}

// AppendEncoding appends the input of ReadKeyGroups to buffer.
func (g KeyGroups) AppendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, g.Version), uint64(len(g.Rules)))
	for _, rule := range g.Rules {
		depth := int64(rule.Depth)
		if rule.OmitsLeases {
			depth |= omitsLeasesFlag
		}
		buffer = codec.AppendInt(codec.AppendBytes(buffer, rule.Prefix), depth)
	}
	return buffer
}

// ReadKeyGroups reads what AppendEncoding wrote. The result does not alias the input.
func ReadKeyGroups(reader *codec.Reader) KeyGroups {
	groups := KeyGroups{Version: reader.ReadUint()}
	for range reader.ReadCount() {
		prefix, depth := bytes.Clone(reader.ReadBytes()), int(reader.ReadInt())
		rule := GroupRule{Prefix: prefix, Depth: depth &^ omitsLeasesFlag, OmitsLeases: depth&omitsLeasesFlag != 0}
		groups.Rules = append(groups.Rules, rule)
	}
	return groups
}
