package workload

import (
	"bytes"
	"math"
)

// maxTenantCount is the number of distinct {tenant} texts.
const maxTenantCount = 1 << 32

// Dataset holds the keys and values that a workload defines.
type Dataset struct {
	RegionCount int
	// KeySets has one element per class, in the order of the workload.
	KeySets []*KeySet
}

// KeySet computes the keys and values of one class. Its counts are per region.
type KeySet struct {
	*Class
	// LoadedCount is N of the format, but at least StableCount.
	LoadedCount uint64
	// StableCount is S of the format.
	StableCount uint64

	template
	regionCount int
	tenantCount uint64
	// firstWriteID is the write ID of the initial value of index 0 in region 0.
	firstWriteID uint64

	idSeed, tenantSeed, transientSeed, rankSeed, hotSpotSeed, valueSeed uint64

	readRanks, writeRanks zipf
	compressibleBytes     []byte
}

// NewDataset validates w and computes its key sets. It retains the classes of w.
func NewDataset(w *Workload) (*Dataset, error) {
	if err := w.Validate(); err != nil {
		return nil, err
	}
	dataset := &Dataset{RegionCount: w.RegionCount}
	for index := range w.Classes {
		keys, err := newKeySet(w, index, dataset.GetKeyCount())
		if err != nil {
			return nil, err
		}
		dataset.KeySets = append(dataset.KeySets, keys)
	}
	return dataset, nil
}

// GetKeyCount returns the number of loaded keys over all classes and regions.
func (d *Dataset) GetKeyCount() uint64 {
	var count uint64
	for _, keys := range d.KeySets {
		count += keys.LoadedCount * uint64(d.RegionCount)
	}
	return count
}

func newKeySet(w *Workload, classIndex int, firstWriteID uint64) (*KeySet, error) {
	class := &w.Classes[classIndex]
	parsed, err := parseTemplate(class.KeyTemplate)
	if err != nil {
		return nil, err
	}
	keyCount := math.Round(float64(w.KeyCount) * class.KeyShare / float64(w.RegionCount))
	keys := &KeySet{
		Class:        class,
		LoadedCount:  max(1, uint64(keyCount)),
		StableCount:  max(1, uint64(math.Round(keyCount*(1-class.TransientShare)))),
		template:     parsed,
		regionCount:  w.RegionCount,
		tenantCount:  1,
		firstWriteID: firstWriteID,
	}
	if parsed.hasTenant {
		keys.tenantCount = min(max(1, uint64(math.Round(keyCount/class.KeysPerTenant))), maxTenantCount)
	}
	classSeed := hashInteger(uint64(w.Seed), uint64(classIndex))
	for index, seed := range []*uint64{&keys.idSeed, &keys.tenantSeed, &keys.transientSeed, &keys.rankSeed, &keys.hotSpotSeed, &keys.valueSeed} {
		*seed = hashInteger(classSeed, uint64(index))
	}
	keys.readRanks, keys.writeRanks = newZipf(keys.StableCount, class.ReadTheta), newZipf(keys.StableCount, class.WriteTheta)
	if !class.IsCounter() {
		keys.compressibleBytes = appendRandomBytes(nil, keys.valueSeed, class.Value.MaxBytes)
	}
	return keys, nil
}

// GetKeyBytes returns the size of every key of the class.
func (k *KeySet) GetKeyBytes() int { return k.keyBytes }

// AppendKey appends the key with index in region.
func (k *KeySet) AppendKey(buffer []byte, region int, index uint64) []byte {
	buffer = append(k.appendRegionPrefix(buffer, region), k.afterRegion...)
	if k.hasTenant {
		buffer = append(k.appendTenantName(buffer, k.getTenant(index)), k.afterTenant...)
	}
	return appendHex(buffer, k.getID(index), idBytes)
}

func (k *KeySet) getID(index uint64) uint64 {
	if k.IsSequential {
		return index
	}
	return mixBits(index + k.idSeed)
}

// ParseKey returns the index of key, if it is a key of the class in region.
func (k *KeySet) ParseKey(key []byte, region int) (index uint64, isValid bool) {
	if len(key) != k.keyBytes {
		return 0, false
	}
	index = parseHex(key[len(key)-idBytes:])
	if !k.IsSequential {
		index = unmixBits(index) - k.idSeed
	}
	var buffer [MaxKeyBytes]byte
	return index, bytes.Equal(key, k.AppendKey(buffer[:0], region, index))
}

// GetListRange returns the range of a list of key, which has a stable index in
// region: the text before {id}.
func (k *KeySet) GetListRange(key []byte, region int, index uint64) PrefixRange {
	return k.newTenantRange(key[:len(key)-idBytes], region, k.getTenant(index))
}

func (k *KeySet) appendRegionPrefix(buffer []byte, region int) []byte {
	return appendRegionName(append(buffer, k.classLiteral...), region)
}

// appendTenantName hashes with a bijection, so that no two tenants share a name.
func (k *KeySet) appendTenantName(buffer []byte, tenant uint64) []byte {
	return appendHex(buffer, permuteIndex(k.tenantSeed, tenant, maxTenantCount), tenantBytes)
}

func (k *KeySet) getTenant(index uint64) uint64 {
	position := float64(index) / float64(k.StableCount)
	if index >= k.StableCount {
		position = convertToUnit(hashInteger(k.transientSeed, index))
	}
	return min(uint64(float64(k.tenantCount)*math.Pow(position, k.TenantSkew)), k.tenantCount-1)
}

// findFirstIndex returns the first stable index whose tenant is at least tenant,
// or StableCount.
func (k *KeySet) findFirstIndex(tenant uint64) uint64 {
	position := math.Pow(float64(tenant)/float64(k.tenantCount), 1/k.TenantSkew)
	index := min(uint64(position*float64(k.StableCount)), k.StableCount)
	// The estimate is exact up to rounding.
	for index > 0 && k.getTenant(index-1) >= tenant {
		index--
	}
	for index < k.StableCount && k.getTenant(index) < tenant {
		index++
	}
	return index
}
