package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

var relayedScanOptions = scenarioOptions{
	Config: Config{RegionCount: 2, Retention: time.Minute, Tuning: node.Tuning{PageBytes: cutlinev1.PageBytes, FlushBytes: 8 << 20}},
}

// The link is slower than the floor of the background rate, and the gateway serves foreground requests.
func TestRelayedScansCompleteOnNarrowLink(t *testing.T) {
	const putCount, valueBytes, scanCount, linkBytesPerSecond = 64, 4 << 10, 4, 128 << 10
	runSeeds(t, relayedScanOptions, func(s *scenario) {
		s.StopLoad()
		owners, gateway := s.ListReplicaNodes(s.cell.ID), s.ListRegionNodes(0)[0]
		prefix := formatKey(s.cell, "scanned")
		for index := range putCount {
			s.putRandomValue(fmt.Sprint(prefix, index), valueBytes, owners[0])
		}
		target := Target{AsOf: s.requireAcknowledged(s.putKey(formatKey(s.cell, "end"), owners...)).Revision}
		localKey := formatKey(s.Initial.Cells[s.Initial.FindCellIndex([]byte("r00/"))], "read")
		runGet := func() {
			s.getKey(localKey, gateway)
			s.Scheduler.RunFor(10 * time.Millisecond)
		}
		for end := s.Scheduler.GetTime() + 6*time.Second; s.Scheduler.GetTime() < end; {
			runGet()
		}
		for _, owner := range owners {
			link := s.Network.GetLink(owner.Machine, gateway.Machine)
			defer s.Network.SetLink(owner.Machine, gateway.Machine, link)
			link.BytesPerSecond = linkBytesPerSecond
			s.Network.SetLink(owner.Machine, gateway.Machine, link)
		}
		var reads []*checker.SnapshotRead
		for range scanCount {
			options := ScanOptions{Target: target, Keys: keyspace.NewPrefixRange([]byte(prefix)), Replica: owners[0].Identity.Name}
			s.NewClient("scenario", gateway).Scan(options, func(read *checker.SnapshotRead) { reads = append(reads, read) })
		}
		for len(reads) < scanCount {
			runGet()
		}
		for _, read := range reads {
			s.require(read.Outcome == checker.OutcomeOK && len(read.Rows) == putCount, "a scan ended as %s with %d rows: %s", read.Outcome, len(read.Rows), read.Error)
		}
	})
}

// measureRelayedScan scans 2 MiB of another region over links of linkBytesPerSecond, or unlimited ones if that is 0.
// Both ends serve foreground requests. It also returns the size of the largest page.
func (s *scenario) measureRelayedScan(linkBytesPerSecond int64) (bytesPerSecond float64, maxPageBytes int64) {
	const putCount, valueBytes = 512, 4 << 10
	s.StopLoad()
	owners, gateway := s.ListReplicaNodes(s.cell.ID), s.ListRegionNodes(0)[0]
	prefix := formatKey(s.cell, "scanned")
	for index := range putCount {
		s.putRandomValue(fmt.Sprint(prefix, index), valueBytes, owners[0])
	}
	target := Target{AsOf: s.requireAcknowledged(s.putKey(formatKey(s.cell, "end"), owners...)).Revision}
	localKey := formatKey(s.Initial.Cells[s.Initial.FindCellIndex([]byte("r00/"))], "read")
	throttle := owners[0].GetRunning().Background
	runGetsUntil := func(isDone func() bool) {
		for !isDone() {
			initialBytes := throttle.GetStatus().TotalBytes
			s.getKey(localKey, gateway)
			s.getKey(formatKey(s.cell, "end"), owners[0])
			s.Scheduler.RunFor(10 * time.Millisecond)
			maxPageBytes = max(maxPageBytes, throttle.GetStatus().TotalBytes-initialBytes)
		}
	}
	startAt := s.Scheduler.GetTime() + 6*time.Second
	runGetsUntil(func() bool { return s.Scheduler.GetTime() >= startAt })
	link := s.Network.GetLink(owners[0].Machine, gateway.Machine)
	defer s.Network.SetLink(owners[0].Machine, gateway.Machine, link)
	link.BytesPerSecond = linkBytesPerSecond
	s.Network.SetLink(owners[0].Machine, gateway.Machine, link)
	var read *checker.SnapshotRead
	options := ScanOptions{Target: target, Keys: keyspace.NewPrefixRange([]byte(prefix)), Replica: owners[0].Identity.Name}
	s.NewClient("scenario", gateway).Scan(options, func(finished *checker.SnapshotRead) { read = finished })
	runGetsUntil(func() bool { return read != nil })
	s.require(read.Outcome == checker.OutcomeOK && len(read.Rows) == putCount, "the scan ended as %s with %d rows: %s", read.Outcome, len(read.Rows), read.Error)
	return putCount * valueBytes / (s.Scheduler.GetTime() - startAt).Seconds(), maxPageBytes
}

func TestRelayedScanReachesFloorRate(t *testing.T) {
	const floorBytesPerSecond = 512 << 10
	runSeeds(t, relayedScanOptions, func(s *scenario) {
		rate, _ := s.measureRelayedScan(0)
		s.require(rate >= floorBytesPerSecond, "the scan has %.0f B/s; expected at least %d", rate, floorBytesPerSecond)
	})
}

// Foreground requests wait behind a page for as long as it occupies the link.
func TestRelayedScanOccupiesNarrowLinkBriefly(t *testing.T) {
	const linkBytesPerSecond, maxDelay = 512 << 10, 125 * time.Millisecond
	runSeeds(t, relayedScanOptions, func(s *scenario) {
		_, maxPageBytes := s.measureRelayedScan(linkBytesPerSecond)
		delay := time.Duration(maxPageBytes) * time.Second / linkBytesPerSecond
		s.require(delay <= maxDelay, "a page of %d bytes occupies the link for %v; expected at most %v", maxPageBytes, delay, maxDelay)
	})
}

// Unlike in measureRelayedScan, the scan is shorter and names no replica, and only its gateway serves gets.
func TestRelayedScanOfIdleReplicaReachesFloorRate(t *testing.T) {
	const putCount, valueBytes, floorBytesPerSecond = 256, 4 << 10, 512 << 10
	runSeeds(t, relayedScanOptions, func(s *scenario) {
		s.StopLoad()
		owners, gateway := s.ListReplicaNodes(s.cell.ID), s.ListRegionNodes(0)[0]
		prefix := formatKey(s.cell, "scanned")
		for index := range putCount {
			s.putRandomValue(fmt.Sprint(prefix, index), valueBytes, owners[0])
		}
		target := Target{AsOf: s.requireAcknowledged(s.putKey(formatKey(s.cell, "end"), owners...)).Revision}
		var read *checker.SnapshotRead
		runGetsUntil := func(isDone func() bool) {
			for !isDone() {
				s.getKey(formatKey(s.Initial.Cells[s.Initial.FindCellIndex([]byte("r00/"))], "read"), gateway)
				s.Scheduler.RunFor(10 * time.Millisecond)
			}
		}
		startAt := s.Scheduler.GetTime() + 6*time.Second
		runGetsUntil(func() bool { return s.Scheduler.GetTime() >= startAt })
		options := ScanOptions{Target: target, Keys: keyspace.NewPrefixRange([]byte(prefix))}
		s.NewClient("scenario", gateway).Scan(options, func(finished *checker.SnapshotRead) { read = finished })
		runGetsUntil(func() bool { return read != nil })
		s.require(read.Outcome == checker.OutcomeOK, "the scan ended as %s: %s", read.Outcome, read.Error)
		rate := putCount * valueBytes / (s.Scheduler.GetTime() - startAt).Seconds()
		s.require(rate >= floorBytesPerSecond, "the scan has %.0f B/s; expected at least %d", rate, floorBytesPerSecond)
	})
}
