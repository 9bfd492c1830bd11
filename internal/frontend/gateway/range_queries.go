package gateway

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// A count or a diff needs one small page from most cells, so it reads sparseSegmentCount of them at once.
	sparseSegmentCount = 16
	// absentPrincipalID is that of no writer.
	absentPrincipalID = math.MaxUint32
	// firstDiffPageBytes keeps those pages within the memory of a scan. Until its turn, a segment holds up to two.
	firstDiffPageBytes = prefetchSegmentCount * cutlinev1.PageBytes / sparseSegmentCount / 2
)

type rangeQuery interface {
	proto.Message
	GetRange() *cutlinev1.KeyRange
}

// checkRangeQuery also refuses an unknown field, which may be an option of a later release.
func (g *Gateway) checkRangeQuery(request rangeQuery) *cutlinev1.Error {
	keys := request.GetRange()
	failure := cutlinev1.ValidateBounds(keys.GetPrefix(), keys.GetStart(), keys.GetEnd())
	return cmp.Or(failure, cutlinev1.CheckKnownFields(request))
}

// OpenRangeScan is OpenScan with the options of request.
func (g *Gateway) OpenRangeScan(request *cutlinev1.ScanRangeRequest, done func(*Scan, error)) {
	if failure := g.checkRangeQuery(request); failure != nil {
		done(nil, failure)
		return
	}
	plain := &cutlinev1.ScanRequest{
		Range: request.Range, Snapshot: request.Snapshot, Replica: request.Replica, TimeoutMs: request.TimeoutMs,
	}
	g.openConfiguredScan(plain, done, func(scan *Scan) {
		for _, unread := range scan.segments {
			unread.request.Order = keyspace.Order(request.Reverse)
			unread.request.KeysOnly = request.KeysOnly
			unread.request.UsesCurrentDeadlines = request.CurrentDeadlines
		}
		if request.Reverse {
			slices.Reverse(scan.segments)
		}
		if request.Limit > 0 {
			scan.remainingRowCount = int(min(request.Limit, math.MaxInt))
			scan.prefetchCount = 1
		}
	})
}

// OpenCount is OpenScan for pages that hold only the number of their rows.
func (g *Gateway) OpenCount(request *cutlinev1.ScanRequest, done func(*Scan, error)) {
	if failure := g.checkRangeQuery(request); failure != nil {
		done(nil, failure)
		return
	}
	g.openConfiguredScan(request, done, func(scan *Scan) {
		scan.prefetchCount = sparseSegmentCount
		for _, unread := range scan.segments {
			unread.request.CountOnly = true
		}
	})
}

func (g *Gateway) openConfiguredScan(request *cutlinev1.ScanRequest, done func(*Scan, error), configure func(*Scan)) {
	g.OpenScan(request, false, func(scan *Scan, err error) {
		if err == nil {
			configure(scan)
		}
		done(scan, err)
	})
}

// Diff is a Scan whose pages hold the differences from the snapshot From to its own.
type Diff struct {
	*Scan
	// From is a cut or a time.
	From *cutlinev1.Snapshot
	// RevertTime is that of DiffOptions, raised to the highest position of From unless it is 0.
	RevertTime int64
}

// DiffOptions are the options of a Diff that serves a revert.
type DiffOptions struct {
	// RevertTime, unless it is 0, sets Difference.IsWrittenLater for the writes through that time, and adds the outages
	// since each write to its deadline. It also skips the rows of namespaces, which only the etcd API writes.
	RevertTime int64
	// Principal, unless it is empty, selects the keys that the principal with this name has written.
	Principal string
	// HidesPrincipals treats an absent Principal like one without writes.
	HidesPrincipals bool
}

// OpenDiff resolves the snapshots of request.
func (g *Gateway) OpenDiff(request *cutlinev1.DiffRequest, options DiffOptions, done func(Diff, error)) {
	principal := options.Principal
	failure := g.checkRangeQuery(request)
	writers := g.routes.Load().directory.Access.ListIDs(principal)
	switch {
	case request.From.GetSelector() == nil:
		failure = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "from must name a cut, a time or a pin")
	case principal != "" && len(writers) == 0 && options.HidesPrincipals:
		writers = []uint32{absentPrincipalID}
	case principal != "" && len(writers) == 0:
		failure = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "principal %.200q does not exist", principal)
	}
	if failure != nil {
		done(Diff{}, failure)
		return
	}
	openSide := func(snapshot *cutlinev1.Snapshot, handleScan func(*Scan)) {
		side := &cutlinev1.ScanRequest{
			Range: request.Range, Snapshot: snapshot, Replica: request.Replica, TimeoutMs: request.TimeoutMs,
		}
		g.OpenScan(side, false, func(scan *Scan, err error) {
			if err != nil {
				done(Diff{}, err)
				return
			}
			handleScan(scan)
		})
	}
	openSide(request.From, func(from *Scan) {
		openSide(request.To, func(to *Scan) {
			revertTime := options.RevertTime
			for _, unread := range from.segments {
				if revertTime != 0 {
					revertTime = max(revertTime, unread.request.Position)
				}
			}
			to.segments = pairSegments(from.segments, to.segments)
			if options.RevertTime != 0 {
				to.segments = excludeNamespaces(to.segments)
			}
			for _, unread := range to.segments {
				unread.request.Diff.Writers = writers
				unread.request.Diff.CurrentPosition = revertTime
				unread.request.UsesCurrentDeadlines = options.RevertTime != 0
			}
			to.mayExceedReports = to.mayExceedReports || from.mayExceedReports || options.RevertTime != 0
			to.prefetchCount = sparseSegmentCount
			done(Diff{Scan: to, From: from.snapshot, RevertTime: revertTime}, nil)
		})
	})
}

// pairSegments intersects the segments of two snapshots of one range, whose cells may differ.
func pairSegments(from, to []*segment) (paired []*segment) {
	for len(from) > 0 && len(to) > 0 {
		added := *to[0]
		added.request.Range = added.request.Range.Intersect(from[0].request.Range)
		added.request.Diff = &replica.DiffOptions{FromPosition: from[0].request.Position}
		added.request.MaxBytes = firstDiffPageBytes
		paired = append(paired, &added)
		if slices.Equal(from[0].request.Range.End, added.request.Range.End) {
			from = from[1:]
		}
		if slices.Equal(to[0].request.Range.End, added.request.Range.End) {
			to = to[1:]
		}
	}
	return paired
}

func excludeNamespaces(segments []*segment) (native []*segment) {
	for _, whole := range segments {
		for _, keys := range keyspace.ExcludeNamespaces(whole.request.Range) {
			part := *whole
			part.request.Range = keys
			native = append(native, &part)
		}
	}
	return native
}

// CheckHistory fails unless every segment of s is readable now. It must precede ReadNext.
func (s *Scan) CheckHistory(done func(error)) {
	check := &historyCheck{gateway: s.gateway, done: done}
	for _, unread := range s.segments {
		read := s.newPageRead(unread)
		read.request.MaxRowCount = 1
		check.unread = append(check.unread, read)
	}
	s.gateway.config.Loop.Post(check.startReads)
}
