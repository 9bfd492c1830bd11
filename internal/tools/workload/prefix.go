package workload

import (
	"math/rand/v2"
	"strings"
)

// PrefixRange is the keys of one class and one region that start with Prefix.
type PrefixRange struct {
	KeySet *KeySet
	Region int
	Prefix []byte
	// The stable keys of the range have the indexes FirstStableIndex to
	// FirstStableIndex+StableCount-1.
	FirstStableIndex, StableCount uint64
}

// getRegionRange returns the range of all keys of the class in region.
func (k *KeySet) getRegionRange(region int) PrefixRange {
	return PrefixRange{KeySet: k, Region: region, Prefix: k.appendRegionPrefix(nil, region), StableCount: k.StableCount}
}

func (k *KeySet) newTenantRange(prefix []byte, region int, tenant uint64) PrefixRange {
	first := k.findFirstIndex(tenant)
	return PrefixRange{KeySet: k, Region: region, Prefix: prefix, FirstStableIndex: first, StableCount: k.findFirstIndex(tenant+1) - first}
}

// CountStableKeysThrough returns how many stable keys of r are at most key, in time
// proportional to StableCount. All keys of r, and key, must belong to one tenant.
func (r *PrefixRange) CountStableKeysThrough(key []byte) (count uint64) {
	lastID := parseHex(key[len(key)-idBytes:])
	for offset := range r.StableCount {
		if r.KeySet.getID(r.FirstStableIndex+offset) <= lastID {
			count++
		}
	}
	return count
}

// DrawScan draws the placeholders of prefix, and returns the ranges that together
// hold the keys of the dataset under it.
func (d *Dataset) DrawScan(random *rand.Rand, prefix string) []PrefixRange {
	var ranges []PrefixRange
	for _, keys := range d.KeySets {
		if !strings.HasPrefix(keys.KeyTemplate, prefix) {
			continue
		}
		if strings.Contains(prefix, regionPlaceholder) {
			return []PrefixRange{keys.drawRange(random, prefix)}
		}
		for region := range d.RegionCount {
			ranges = append(ranges, keys.getRegionRange(region))
		}
	}
	return ranges
}

func (k *KeySet) drawRange(random *rand.Rand, prefix string) PrefixRange {
	region := random.IntN(k.regionCount)
	prefix = strings.Replace(prefix, regionPlaceholder, GetRegionName(region), 1)
	if !strings.Contains(prefix, tenantPlaceholder) {
		return PrefixRange{KeySet: k, Region: region, Prefix: []byte(prefix), StableCount: k.StableCount}
	}
	tenant := random.Uint64N(k.tenantCount)
	prefix = strings.Replace(prefix, tenantPlaceholder, string(k.appendTenantName(nil, tenant)), 1)
	return k.newTenantRange([]byte(prefix), region, tenant)
}
