package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

// requireTimeBounds requires that the bounds of each of observers are those of the clocks of
// measured. They must not be narrower, and may be wider by the delay of a message, which is at most maxError.
// The proven lead may be too low by maxProvenError.
func (s *scenario) requireTimeBounds(observers, measured []*Node, maxError, maxProvenError time.Duration) {
	earliest := measured[0].running.Gateway.GetClusterTime()
	latest := earliest
	for _, member := range measured {
		earliest = min(earliest, member.running.Gateway.GetClusterTime())
		latest = max(latest, member.running.Gateway.GetClusterTime())
	}
	for _, observer := range observers {
		bounds := observer.running.Gateway.GetTimeBounds()
		for _, boundError := range []int64{earliest - bounds.Earliest, bounds.Latest - latest} {
			s.require(boundError >= -100 && boundError <= maxError.Microseconds(),
				"%s has the bounds %+v; the clocks span [%d, %d]", observer.Identity.Name, bounds, earliest, latest)
		}
		// The proven part of the lead limits after_revision, so it must not exceed any clock.
		provenError := latest - (bounds.Latest - bounds.UnprovenLead.Microseconds())
		s.require(provenError >= -100 && provenError <= maxProvenError.Microseconds(),
			"%s has the bounds %+v; the latest clock is at %d", observer.Identity.Name, bounds, latest)
	}
}

// measureAllClocks runs until each node has pinged all others several times.
func (s *scenario) measureAllClocks() {
	s.waitForHealth()
	for _, observer := range s.Nodes {
		observer.running.Gateway.GetTimeBounds()
	}
	s.Scheduler.RunFor(3 * time.Second)
}

func TestTimeBoundsCoverClocksOfAllRegions(t *testing.T) {
	// With this many nodes and so little load, most pairs of nodes exchange no other ping.
	options := scenarioOptions{Config: Config{RegionCount: 2, NodesPerRegion: 6}, meanDelay: 500 * time.Millisecond}
	runScenario(t, options, func(s *scenario) {
		s.measureAllClocks()
		s.requireTimeBounds(s.Nodes, s.Nodes, 60*time.Millisecond, 5*time.Millisecond)

		// These offsets are within the tolerance of cluster time, so they persist.
		const offset = 90 * time.Millisecond
		skewed := s.ListRegionNodes(1)
		for index, step := range []time.Duration{offset, -offset} {
			skewed[index].Machine.StepClock(step)
			// A node whose first reading is that of the other skewed clock would adopt it.
			s.blockLinks(skewed[:1], skewed[1:2])
			restartNodes(skewed[index])
			s.waitForValidTime(skewed[index])
			s.Network.Heal()
			s.waitForHealth()
		}
		// The measurements from the pings of the restarts expire meanwhile.
		s.Scheduler.RunFor(80 * time.Second)
		s.measureAllClocks()
		span := skewed[0].running.Gateway.GetClusterTime() - skewed[1].running.Gateway.GetClusterTime()
		s.require(span > offset.Microseconds(), "the clocks span %d µs; expected more than %v", span, offset)
		s.requireTimeBounds(skewed, s.Nodes, 5*time.Millisecond, 5*time.Millisecond)
		s.requireTimeBounds(s.ListRegionNodes(0), s.Nodes, 60*time.Millisecond, 60*time.Millisecond)
	})
}

// If a read moved its cell into the future, later writes to it would have revisions above the time
// bounds, and the etcd header revisions of other cells would omit them.
func TestReadAsOfFutureTimeKeepsRevisionsWithinTimeBounds(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		reader := s.Nodes[0]
		// The scan waits for its time, which must therefore be within its timeout.
		const lead = 750 * time.Millisecond
		options := ScanOptions{Target: Target{AsOf: s.GetTrueTime() + lead.Microseconds()}, Keys: s.cell.Range, ExtraTimeout: lead}
		read := Await(s.Cluster, func(done func(*checker.SnapshotRead)) { s.NewClient("scenario", reader).Scan(options, done) })
		s.require(read.Outcome == checker.OutcomeOK, "the scan ended as %s: %s", read.Outcome, read.Error)
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), reader))
		bounds := reader.running.Gateway.GetTimeBounds()
		s.require(write.Revision < bounds.Latest,
			"a write has revision %d, above the bounds %+v", write.Revision, bounds)
	})
}

func TestTimeBoundsOfOneRegionAreNarrow(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		s.measureAllClocks()
		s.requireTimeBounds(s.Nodes, s.Nodes, 5*time.Millisecond, 5*time.Millisecond)
	})
}

func TestTimeBoundsCoverWriteOfRegionThatIsFarAhead(t *testing.T) {
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		replicas := s.ListReplicaNodes(s.cell.ID)
		s.moveRegionTime(2*time.Second, s.ListRegionNodes(replicas[0].RegionIndex))
		s.measureAllClocks()
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), replicas...)
		for _, observer := range s.Nodes {
			bounds := observer.running.Gateway.GetTimeBounds()
			s.require(write.Revision < bounds.Latest, "%s has the bounds %+v after a write at %d", observer.Identity.Name, bounds, write.Revision)
		}
	})
}
