// Package workload implements the format of workloads/FORMAT.md: parsing and
// validation, the keys and values of each class, key popularity, and the initial
// placement that follows from the key set.
//
// Everything is a pure function of the workload and its seed, so processes that
// share a workload agree without communication. A Dataset is immutable and safe
// for concurrent use; functions that draw take the caller's random source.
package workload

import (
	"math"
	"time"
)

// Limits of the format.
const (
	MaxKeyBytes   = 256
	MinValueBytes = 16
	MaxValueBytes = 65536
	// MaxRegionCount is the number of region names that have two digits.
	MaxRegionCount = 100
	// RecentKeyCount is the number of inserted or deleted keys that recent gets
	// draw from.
	RecentKeyCount = 1000
)

// Operation is a kind of request in the mix of a class.
type Operation uint8

// The operations of the format.
const (
	Get Operation = iota
	List
	Put
	CompareAndSwap
	Increment
	Insert
	Delete
	// OperationCount is the number of operations.
	OperationCount
)

var operationNames = [OperationCount]string{"get", "list", "put", "cas", "increment", "insert", "delete"}

// String returns the name of o in the format.
func (o Operation) String() string { return operationNames[o] }

// IsWrite reports whether o counts as a write.
func (o Operation) IsWrite() bool { return o >= Put }

// Workload describes data and traffic. After changing a field, call Validate.
type Workload struct {
	Seed                 int64
	KeyCount             int64
	BaseRate             float64
	Warmup, Duration     time.Duration
	RegionCount          int
	ClientCount          int
	ClientsPerConnection int
	Classes              []Class
	Scans                []Scan
}

// Class describes one kind of record and its traffic.
type Class struct {
	KeyTemplate    string
	KeyShare       float64
	IsSequential   bool
	KeysPerTenant  float64
	TenantSkew     float64
	TransientShare float64
	// Value is nil if the records are counters in 0..CounterLimit.
	Value                 *Value
	CounterLimit          int64
	Mix                   [OperationCount]float64
	ListLimit             int
	ReadTheta, WriteTheta float64
	RecentShare           float64
	// HotSpot is nil if the class has none.
	HotSpot     *HotSpot
	RemoteShare float64
	Phases      []Phase
}

// Value describes the sizes and contents of the values of a class.
type Value struct {
	MedianBytes       float64
	Sigma             float64
	MaxBytes          int
	CompressibleShare float64
}

// HotSpot is a moving window of stable keys that gets a share of the requests.
type HotSpot struct {
	RequestShare float64
	KeyCount     int64
	Period       time.Duration
}

// Phase scales the rate of a class for a time.
type Phase struct {
	Duration   time.Duration
	RateFactor float64
}

// Scan describes a periodic snapshot scan.
type Scan struct {
	Prefix string
	CutAge time.Duration
	Period time.Duration
}

// IsCounter reports whether the records of c are counters.
func (c *Class) IsCounter() bool { return c.Value == nil }

// GetWeight returns the sum of the weights in the mix of c.
func (c *Class) GetWeight() float64 {
	var sum float64
	for _, weight := range c.Mix {
		sum += weight
	}
	return sum
}

// FindPhase returns the rate factor at elapsed, measured from the start of
// warm-up, and the time at which that phase ends.
func (c *Class) FindPhase(elapsed time.Duration) (rateFactor float64, end time.Duration) {
	if len(c.Phases) == 0 {
		return 1, math.MaxInt64
	}
	var cycle time.Duration
	for _, phase := range c.Phases {
		cycle += phase.Duration
	}
	end = elapsed - elapsed%cycle
	for _, phase := range c.Phases {
		if rateFactor, end = phase.RateFactor, end+phase.Duration; elapsed < end {
			break
		}
	}
	return rateFactor, end
}

// GetWeight returns the sum of the weights of all classes.
func (w *Workload) GetWeight() float64 {
	var sum float64
	for index := range w.Classes {
		sum += w.Classes[index].GetWeight()
	}
	return sum
}

// ScaleRate sets BaseRate to rate and scales ClientCount in proportion, rounded up
// to at least one connection group per region.
func (w *Workload) ScaleRate(rate float64) {
	// The tolerance keeps an exact quotient from being rounded up.
	scaled := math.Ceil(float64(w.ClientCount)*rate/w.BaseRate - 1e-9)
	w.ClientCount = max(int(scaled), w.RegionCount*w.ClientsPerConnection)
	w.ClientCount = min(w.ClientCount, maxClientCount)
	w.BaseRate = rate
}
