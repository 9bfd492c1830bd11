package client

import "time"

const (
	// A sample that is more than lateSampleThreshold behind the estimate is used only
	// after such samples have arrived for lateSamplePeriod.
	lateSampleThreshold = 100 * time.Millisecond
	lateSamplePeriod    = time.Second
)

// clusterClock estimates the cluster time of one node from the samples in its
// responses and the monotonic clock. The local wall clock plays no part.
type clusterClock struct {
	isValid bool
	// offset is cluster time minus Client.getElapsed.
	offset time.Duration
	// lateSince is when the current run of late samples began, or 0.
	lateSince time.Duration
}

// addSample records clusterTime, which arrived at now. A sample that waited in a
// buffer, as after a pause of this process, would make write deadlines too early.
func (k *clusterClock) addSample(clusterTime int64, now time.Duration) {
	offset := time.Duration(clusterTime)*time.Microsecond - now
	switch {
	case clusterTime == 0:
		*k = clusterClock{}
	case !k.isValid || offset >= k.offset-lateSampleThreshold || (k.lateSince != 0 && now-k.lateSince > lateSamplePeriod):
		*k = clusterClock{isValid: true, offset: offset}
	case k.lateSince == 0:
		k.lateSince = now
	}
}

// convertElapsed returns the cluster time at which Client.getElapsed returns elapsed.
func (k *clusterClock) convertElapsed(elapsed time.Duration) int64 {
	return (k.offset + elapsed).Microseconds()
}
