package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/reader"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/platform/objectstore/memorystore"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	archiveInterval = time.Second
	// archivedSampleCount bounds each kind of snapshot that CheckArchives reads.
	archivedSampleCount = 40
)

func formatArchiveURL(regionIndex int) string { return "s3://archive/" + formatRegion(regionIndex) }

// GetStore returns the store with url, which starts empty. No simulated node contacts any other.
func (c *Cluster) GetStore(url string) *memorystore.Store {
	if c.stores[url] == nil {
		c.stores[url] = new(memorystore.Store)
	}
	return c.stores[url]
}

// SetArchive sends request through the first node.
func (c *Cluster) SetArchive(request *cutlinev1.SetArchiveRequest) error {
	return Await(c, func(done func(error)) {
		Request(c.Nodes[0], 2*RecoveryTimeout, func(running *node.Node, respond func(*cutlinev1.SetArchiveResponse, error)) {
			running.SetArchive(0, request, RecoveryTimeout, respond)
		}, func(_ *cutlinev1.SetArchiveResponse, err error) { done(err) })
	})
}

// StartArchives gives each region an archive with retention.
func (c *Cluster) StartArchives(retention time.Duration) {
	for index := range c.config.RegionCount {
		c.requireSuccess(c.SetArchive(&cutlinev1.SetArchiveRequest{
			Region: formatRegion(index), Url: formatArchiveURL(index),
			RetentionMs: new(uint64(retention.Milliseconds())), IntervalMs: new(uint64(archiveInterval.Milliseconds())),
		}))
	}
}

// StartStoreFaults lets each store alternate between no faults, single failures with and without effect, and outages that
// exceed the retention window.
func (c *Cluster) StartStoreFaults() (stop func()) {
	isStopped, random := false, c.Scheduler.NewRandom()
	for index := range c.config.RegionCount {
		failureShare := 0.0
		executor.Repeat(schedulerExecutor{c.Scheduler}, c.config.Retention*time.Duration(5+index)/4, func() {
			failureShare = chooseElement(random, []float64{0, 0.01, 0.1, 1})
		})
		c.GetStore(formatArchiveURL(index)).SetFaults(func(memorystore.Operation, string) memorystore.Fault {
			if isStopped || random.Float64() >= failureShare {
				return memorystore.Fault{}
			}
			errs := []error{objectstore.ErrUnavailable, objectstore.ErrFull, objectstore.ErrAccessDenied}
			return memorystore.Fault{Err: chooseElement(random, errs), IsApplied: random.IntN(2) == 0}
		})
	}
	return func() { isStopped = true }
}

// ListArchives returns nil if the first node does not answer.
func (c *Cluster) ListArchives() []*cutlinev1.ArchiveStatus {
	return Await(c, func(done func([]*cutlinev1.ArchiveStatus)) {
		Request(c.Nodes[0], attemptTimeout, func(running *node.Node, respond func(*cutlinev1.ListArchivesResponse, error)) {
			running.ListArchives(serverTimeout, respond)
		}, func(response *cutlinev1.ListArchivesResponse, _ error) { done(response.GetArchives()) })
	})
}

// WaitForArchives waits until all archives have a cut with every earlier write, and returns its number and their status.
func (c *Cluster) WaitForArchives() (cutNumber uint64, archives []*cutlinev1.ArchiveStatus) {
	request := &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_CompleteThrough{CompleteThrough: c.GetTrueTime()}}
	c.retryUntilSuccess("a request for a cut", func() (checker.Outcome, string) {
		cut := Await(c, func(done func(*checker.CutObservation)) { c.NewClient("final", c.Nodes...).GetCut(request, done) })
		cutNumber = cut.Number
		return cut.Outcome, ""
	})
	c.retryUntilSuccess("the wait for the archives", func() (checker.Outcome, string) {
		archives = c.ListArchives()
		isBehind := func(archive *cutlinev1.ArchiveStatus) bool {
			return archive.ArchivedCut < cutNumber || archive.Error != ""
		}
		if len(archives) == 0 || slices.ContainsFunc(archives, isBehind) {
			return checker.OutcomeRefused, fmt.Sprintf("cut %d is not in %v", cutNumber, archives)
		}
		return checker.OutcomeOK, ""
	})
	return cutNumber, archives
}

// ScanArchives reads the archives of all regions, and adds the cut and a successful read to the History.
func (c *Cluster) ScanArchives(target Target, keys keyspace.Range) (*checker.SnapshotRead, error) {
	var stores []objectstore.Store
	for index := range c.config.RegionCount {
		stores = append(stores, c.GetStore(formatArchiveURL(index)))
	}
	ctx := context.Background()
	archives, err := reader.Open(ctx, stores...)
	c.requireSuccess(err)
	if target.Cut != 0 {
		cut, err := archives.GetCut(ctx, target.Cut, &cutlinev1.KeyRange{})
		if err != nil {
			return nil, archives.ClassifyError(err)
		}
		c.History.RecordCut("archive", cut, c.GetTimestamp()).ExpectedNumber = target.Cut
	}
	read := &checker.SnapshotRead{
		Client: "archive", Start: checker.ByteString(keys.Start), End: checker.ByteString(keys.End), Cut: target.Cut, AsOf: target.AsOf,
		Call: c.GetTimestamp(), Return: c.GetTimestamp(), Outcome: checker.OutcomeOK,
	}
	request := &cutlinev1.ScanRequest{Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}, Snapshot: target.getSnapshot()}
	err = archives.Scan(ctx, request, keyspace.Ascending, false, func(row *cutlinev1.Row) bool {
		read.Rows = append(read.Rows, checker.ConvertRows(row)...)
		return true
	})
	if err != nil {
		return nil, archives.ClassifyError(err)
	}
	c.History.SnapshotReads = append(c.History.SnapshotReads, read)
	return read, nil
}

// CheckArchives requires the archives to have no gap together, to repeat reads that the cluster has answered, and to hold all keys
// at any cut and time since StartArchives. Finish then compares those rows and cuts with the recorded writes.
func (c *Cluster) CheckArchives(startedAt int64, firstCut uint64) {
	lastCut, archives := c.WaitForArchives()
	scan := func(target Target, keys keyspace.Range) *checker.SnapshotRead {
		read, err := c.ScanArchives(target, keys)
		if err != nil {
			c.Failf("read %v at %+v from the archives: %v", keys, target, err)
		}
		return read
	}
	// An archive that was failing while a cell left and returned has a gap, whose history another one must hold.
	for _, archive := range archives {
		for _, gap := range archive.Gaps {
			if gap.BeforeCut != 0 || len(archives) == 1 {
				c.Failf("the archive has gaps: %v", archive)
			}
			keys := keyspace.Range{Start: gap.Start, End: gap.End}
			for asOf := gap.After + 1; asOf < gap.Before; asOf += archiveInterval.Microseconds() {
				scan(Target{AsOf: asOf}, keys)
			}
			scan(Target{AsOf: gap.Before - 1}, keys)
		}
	}
	endedAt := c.History.Cuts[slices.IndexFunc(c.History.Cuts, func(cut *checker.CutObservation) bool { return cut.Number == lastCut })].Watermark
	answered := slices.DeleteFunc(slices.Clone(c.History.SnapshotReads), func(read *checker.SnapshotRead) bool {
		isArchived := read.Cut >= firstCut && read.Cut <= lastCut || read.AsOf >= startedAt && read.AsOf <= endedAt
		return read.Outcome != checker.OutcomeOK || !isArchived
	})
	for range archivedSampleCount {
		scan(Target{Cut: firstCut + c.random.Uint64N(lastCut-firstCut+1)}, keyspace.Range{})
		scan(Target{AsOf: startedAt + c.random.Int64N(endedAt-startedAt)}, keyspace.Range{})
		expected := chooseElement(c.random, answered)
		read := scan(Target{Cut: expected.Cut, AsOf: expected.AsOf}, keyspace.Range{Start: []byte(expected.Start), End: []byte(expected.End)})
		if !slices.Equal(read.Rows, expected.Rows) {
			c.Failf("the archives return %+v, and the cluster has returned %+v", read, expected)
		}
	}
}

// startArchiveCheck returns the function that ends the faults of the stores, and calls CheckArchives.
func (c *Cluster) startArchiveCheck() (finish func()) {
	startedAt := c.GetTrueTime()
	c.StartArchives(0)
	firstCut, _ := c.WaitForArchives()
	stopFaults := c.StartStoreFaults()
	return func() {
		stopFaults()
		c.CheckArchives(startedAt, firstCut)
	}
}
