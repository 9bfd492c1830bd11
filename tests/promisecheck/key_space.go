package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/muralto/cutline/client"
)

// KeySpace is a set of keys whose requests are recorded as a CallHistory. Each has the same shards as checkedKeys.
type KeySpace int

const (
	// leaseSpace has TTLs, leases, locks, range deletes and batches of rows.
	leaseSpace KeySpace = iota
	// etcdSpace is in the etcd namespace "default".
	etcdSpace
	// transferSpace has transactions across cells.
	transferSpace
	// openLoopSpace has clients that send at a fixed rate, without waiting for responses.
	openLoopSpace
	keySpaceCount
)

var keySpacePrefixes = []string{"px/", "pe/", "pt/", "pf/"}

func (s KeySpace) String() string { return []string{"leases", "etcd", "transfers", "open-loop"}[s] }

func (s KeySpace) getKeys() client.Range { return client.Prefix(keySpacePrefixes[s]) }

func (s KeySpace) getShardPrefix(shard Shard) string { return keySpacePrefixes[s] + shard.getSuffix() }

func findKeySpace(key string) KeySpace {
	return KeySpace(slices.IndexFunc(keySpacePrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }))
}

func formatKey(prefix string, index int) string { return fmt.Sprintf("%sk/%02d", prefix, index) }
