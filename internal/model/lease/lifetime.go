package lease

import "math"

// shortestLifetimeLimit is in microseconds. Applying a command depends on it.
const shortestLifetimeLimit = 1 << 20

// LifetimeClass bounds the time from the grant of a lease to its end. The zero value is an unknown lifetime, class 1
// is about a second, and each further class is four times as long.
type LifetimeClass uint8

// ClassifyLifetime returns the lowest class that includes lifetime, which is in microseconds.
func ClassifyLifetime(lifetime int64) LifetimeClass {
	class := LifetimeClass(1)
	for class.GetLimit() < lifetime {
		class++
	}
	return class
}

// GetLimit returns the longest lifetime of c in microseconds.
func (c LifetimeClass) GetLimit() int64 {
	const maxBoundedClass = 20
	if c == 0 || c > maxBoundedClass {
		return math.MaxInt64
	}
	return shortestLifetimeLimit << (2 * (c - 1))
}
