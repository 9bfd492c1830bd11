package keyspace

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"unicode/utf8"
)

const (
	// NamespaceRoot starts the keys of all etcd namespaces. The prefix of one namespace adds its region, a slash,
	// its ID as 16 lowercase hexadecimal digits, and a slash.
	NamespaceRoot = "~cutline/etcd/"

	namespaceIDDigitCount = 16
)

// FindNamespacePrefix returns the prefix of the namespace that holds key, or nil.
func FindNamespacePrefix(key []byte) []byte {
	remainder, isUnderRoot := bytes.CutPrefix(key, []byte(NamespaceRoot))
	if !isUnderRoot {
		return nil
	}
	_, remainder, _ = bytes.Cut(remainder, []byte("/"))
	if len(remainder) <= namespaceIDDigitCount || remainder[namespaceIDDigitCount] != '/' {
		return nil
	}
	if len(bytes.TrimLeft(remainder[:namespaceIDDigitCount], "0123456789abcdef")) > 0 {
		return nil
	}
	length := len(key) - len(remainder) + namespaceIDDigitCount + 1
	return key[:length:length]
}

// BuildNamespaceRegionPrefix returns the common prefix of the namespaces with the segment region.
func BuildNamespaceRegionPrefix(region string) []byte { return []byte(NamespaceRoot + region + "/") }

// BuildNamespacePrefix returns the prefix of the namespace with id and the segment region.
func BuildNamespacePrefix(region string, id uint64) []byte {
	prefix := make([]byte, 0, len(NamespaceRoot)+len(region)+namespaceIDDigitCount+2)
	prefix = append(append(append(prefix, NamespaceRoot...), region...), '/')
	var idBytes [8]byte
	binary.BigEndian.PutUint64(idBytes[:], id)
	return append(hex.AppendEncode(prefix, idBytes[:]), '/')
}

// ParseNamespacePrefix reverses BuildNamespacePrefix. A valid region has 1 to 63 bytes of UTF-8, and a valid id is not 0.
func ParseNamespacePrefix(prefix []byte) (region string, id uint64, isValid bool) {
	if len(prefix) == 0 || len(FindNamespacePrefix(prefix)) != len(prefix) {
		return "", 0, false
	}
	idOffset := len(prefix) - namespaceIDDigitCount - 1
	region = string(prefix[len(NamespaceRoot) : idOffset-1])
	id, _ = strconv.ParseUint(string(prefix[idOffset:len(prefix)-1]), 16, 64)
	return region, id, id != 0 && region != "" && len(region) < 64 && utf8.ValidString(region)
}

// ExcludeNamespaces returns the non-empty parts of keys that are below and above NamespaceRoot, in key order.
func ExcludeNamespaces(keys Range) []Range {
	reserved := NewPrefixRange([]byte(NamespaceRoot))
	parts := []Range{keys.Intersect(Range{End: reserved.Start}), keys.Intersect(Range{Start: reserved.End})}
	return slices.DeleteFunc(parts, Range.IsEmpty)
}

// NamespaceLeaseSection follows the prefix of a namespace in the key of each of its leases, which ends with the big-endian ID.
const NamespaceLeaseSection = "l/"

// These follow the prefix of a namespace in the keys of its metadata, its replaced versions and its events.
const (
	NamespaceMetadataSection = "m/"
	NamespaceHistorySection  = "h/"
	NamespaceEventSection    = "e/"
)

// IsNamespaceHistory reports whether the row with key and value is one that a compaction of its namespace removes.
func IsNamespaceHistory(key, value []byte) bool {
	prefix := FindNamespacePrefix(key)
	if prefix == nil || len(key) < len(prefix)+len(NamespaceEventSection) {
		return false
	}
	switch string(key[len(prefix):][:len(NamespaceEventSection)]) {
	case NamespaceHistorySection, NamespaceEventSection:
		return true
	case NamespaceMetadataSection:
		// The metadata of a deletion ends with a create revision, a version and a lease of 0.
		return bytes.HasSuffix(value, []byte{0, 0, 0})
	}
	return false
}
