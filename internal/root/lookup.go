package root

import (
	"math"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// maxStaleWait replaces maxWait on a replica that is not current, so that the
	// client tries another one.
	maxStaleWait = 250 * time.Millisecond
	// A response to callListCuts ends once it reaches either limit.
	maxListCutCount = 256
	maxListBytes    = 256 << 10
	// maxCutLead is how far a requested cut number may exceed the latest: an hour at the highest cut rate.
	maxCutLead = uint64(time.Hour / cutInterval)
)

// waiter is a request that continues once a cut satisfies query.
type waiter struct {
	request   *request
	query     cut.Query
	startedAt time.Duration
	resume    func()
}

// waitForCut calls resume once the latest cut satisfies query and the class of incoming has
// budget, or fails incoming.
func (m *machine) waitForCut(incoming *request, query cut.Query, resume func()) {
	if query.MinNumber = max(query.MinNumber, 1); query.IsSatisfiedBy(m.state.Latest) {
		m.enqueueRead(incoming, resume)
		return
	}
	if m.exceedsCutLead(query) {
		// Without the confirmation, a replica that is far behind would call a published cut invalid.
		m.confirmRead(incoming, func() {
			if m.exceedsCutLead(query) {
				incoming.sendError(newInvalid("cut %d is far in the future; the latest cut is %d",
					query.MinNumber, m.state.Latest.Number))
				return
			}
			m.waitForCut(incoming, query, resume)
		})
		return
	}
	if !incoming.canWait {
		m.failUnpublished(incoming, m.isCurrent())
		return
	}
	m.waiters = append(m.waiters, waiter{request: incoming, query: query, startedAt: m.getElapsed(), resume: resume})
}

func (m *machine) exceedsCutLead(query cut.Query) bool {
	return query.MinNumber > m.state.Latest.Number+maxCutLead
}

// wakeWaiters relies on no resume function adding a waiter.
func (m *machine) wakeWaiters(latest *cut.Cut) {
	m.waiters = slices.DeleteFunc(m.waiters, func(waiting waiter) bool {
		isSatisfied := waiting.query.IsSatisfiedBy(latest)
		if isSatisfied {
			m.enqueueRead(waiting.request, waiting.resume)
		}
		return isSatisfied
	})
}

func (m *machine) expireWaiters() {
	now, isCurrent := m.getElapsed(), !m.isClosed && m.isCurrent()
	m.waiters = slices.DeleteFunc(m.waiters, func(waiting waiter) bool {
		age := now - waiting.startedAt
		isExpired := m.isClosed || age >= maxWait || age >= maxStaleWait && (!isCurrent || waiting.request.response.isDelayed)
		if isExpired {
			m.failUnpublished(waiting.request, isCurrent)
		}
		return isExpired
	})
}

func (m *machine) failUnpublished(incoming *request, isCurrent bool) {
	incoming.response.isPending = isCurrent
	incoming.sendError(newUnavailable("the cut is not yet published; the latest cut on node %d is %d",
		m.service.config.Endpoint.GetNodeID(), m.state.Latest.Number))
}

// cutCallback receives a cut or an error, on the loop.
type cutCallback func(*cut.Cut, *cutlinev1.Error)

func (m *machine) readCut(query cut.Query, done cutCallback) {
	m.log.Find(query, func(found *cut.Cut, err error) { done(found, m.convertLogError(err)) })
}

// findByNumber requires that the cut with number is published.
func (m *machine) findByNumber(number uint64, done cutCallback) {
	// A recovery of the root restores the pin of a lost cut with that cut.
	if pinned := m.state.FindPinnedCut(number); pinned != nil && apimodel.CheckCutExisted(m.state.Directory, number) == nil {
		done(pinned, nil)
	} else if err := m.checkLostCuts(number); err != nil {
		done(nil, err)
	} else if number < m.state.Floor.Number {
		done(nil, m.state.NewExpiredError(number))
	} else {
		m.readCut(cut.Query{MinNumber: number}, done)
	}
}

// findFirst requires that the latest cut satisfies query. If the oldest retained cut does too, it is the
// answer only if its predecessor does not.
func (m *machine) findFirst(query cut.Query, done cutCallback) {
	floor := m.state.Floor
	if floor.Number <= 1 || !query.IsSatisfiedBy(floor) {
		m.readCut(query, done)
		return
	}
	// The log returns floor if it lacks the predecessor, after a recovery or a checkpoint of an earlier release.
	m.readCut(cut.Query{MinNumber: floor.Number - 1}, func(predecessor *cut.Cut, err *cutlinev1.Error) {
		switch {
		case err != nil:
			done(nil, err)
		case query.IsSatisfiedBy(predecessor):
			done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
				"the requested cut has expired; the oldest retained cut is %d, sealed at %d%s",
				floor.Number, floor.SealedAt, m.state.Directory.GetArchiveHint()))
		default:
			done(floor, nil)
		}
	})
}

// updateLogFloor keeps the predecessor of the oldest retained cut in the log, for findFirst.
func (m *machine) updateLogFloor() { m.log.SetFloor(max(m.state.GetOldestLoggedCut(), 1) - 1) }

// findSealedBy returns the newest cut that was sealed at or before sealTime. It
// requires that the latest cut was sealed later, which makes the answer final.
func (m *machine) findSealedBy(sealTime int64, done cutCallback) {
	m.findFirst(cut.Query{MinSealedAt: sealTime + 1}, func(successor *cut.Cut, err *cutlinev1.Error) {
		switch {
		case err != nil:
			done(nil, err)
		case successor.Number == 1:
			done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND,
				"no cut was sealed by time %d; the first cut was sealed at %d", sealTime, successor.SealedAt))
		default:
			m.findByNumber(successor.Number-1, done)
		}
	})
}

// buildQuery validates message, and returns the condition that the latest cut must
// satisfy before message can be answered.
func buildQuery(message *cutlinev1.GetCutRequest) (cut.Query, *cutlinev1.Error) {
	switch selector := message.GetSelector().(type) {
	case *cutlinev1.GetCutRequest_Number:
		if selector.Number == 0 {
			return cut.Query{}, newZeroCutError()
		}
		return cut.Query{MinNumber: selector.Number}, validateRanges(message.Ranges)
	case *cutlinev1.GetCutRequest_CompleteThrough:
		if selector.CompleteThrough < 0 {
			return cut.Query{}, newInvalid("complete_through is %d; it must not be negative", selector.CompleteThrough)
		}
		return cut.Query{MinWatermark: selector.CompleteThrough}, validateRanges(message.Ranges)
	case *cutlinev1.GetCutRequest_SealedBy:
		if selector.SealedBy < 0 {
			return cut.Query{}, newInvalid("sealed_by is %d; it must not be negative", selector.SealedBy)
		}
		return cut.Query{MinSealedAt: min(selector.SealedBy, math.MaxInt64-1) + 1}, validateRanges(message.Ranges)
	case *cutlinev1.GetCutRequest_Containing:
		key, revision := selector.Containing.GetKey(), selector.Containing.GetRevision()
		if err := cutlinev1.ValidateKey(key); err != nil {
			return cut.Query{}, err
		}
		if revision <= 0 {
			return cut.Query{}, newInvalid("revision is %d; it must be positive", revision)
		}
		return cut.Query{Key: key, MinPosition: revision}, validateRanges(message.Ranges)
	default:
		return cut.Query{}, validateRanges(message.GetRanges())
	}
}

func newZeroCutError() *cutlinev1.Error {
	return newInvalid("cut number is 0; cuts are numbered from 1")
}

func validateRanges(ranges *cutlinev1.KeyRange) *cutlinev1.Error {
	return cutlinev1.ValidateBounds(ranges.GetPrefix(), ranges.GetStart(), ranges.GetEnd())
}

// buildCutMessage also names, for each lagging range, the nodes that hold its start in cluster.
func buildCutMessage(source *cut.Cut, ranges *cutlinev1.KeyRange, cluster *directory.Directory) *cutlinev1.Cut {
	message := apimodel.BuildCutMessage(source, ranges)
	for _, lagging := range message.Lagging {
		for _, voter := range cluster.Cells[cluster.FindCellIndex(lagging.Start)].Membership.Voters {
			lagging.Nodes = append(lagging.Nodes, cluster.GetNode(voter.GetNode()).Name)
		}
	}
	return message
}

func (m *machine) serveGetCut(incoming *request, argument []byte) {
	message := new(cutlinev1.GetCutRequest)
	if err := message.UnmarshalVT(argument); err != nil {
		incoming.sendError(newInvalid("decode cut request: %v", err))
		return
	}
	query, err := buildQuery(message)
	if err != nil {
		incoming.sendError(err)
		return
	}
	done := func(found *cut.Cut, err *cutlinev1.Error) {
		if err != nil {
			incoming.sendError(err)
			return
		}
		cluster := m.state.Directory
		m.respondOnWorker(incoming, func() []byte { return m.encodedCuts.encodeCut(found, message.Ranges, cluster) })
	}
	if message.RequireCurrent && message.Selector == nil {
		m.serveCurrentCut(incoming, done)
		return
	}
	m.waitForCut(incoming, query, func() {
		// A cut before the completion of a restore can satisfy a query for a time.
		timeQuery := query
		timeQuery.MinNumber = m.state.Directory.GetFirstCut(0)
		switch message.Selector.(type) {
		case nil:
			incoming.response.isProvisional = !m.isCurrent()
			done(m.state.Latest, nil)
		case *cutlinev1.GetCutRequest_Number:
			m.findByNumber(query.MinNumber, done)
		case *cutlinev1.GetCutRequest_SealedBy:
			m.findSealedBy(query.MinSealedAt-1, done)
		case *cutlinev1.GetCutRequest_Containing:
			m.findContaining(timeQuery, done)
		default:
			m.findFirst(timeQuery, done)
		}
	})
}

func (m *machine) serveListCuts(incoming *request, argument []byte, isPacked bool) {
	message := new(cutlinev1.WatchCutsRequest)
	if err := message.UnmarshalVT(argument); err != nil {
		incoming.sendError(newInvalid("decode cut list request: %v", err))
		return
	}
	m.waitForCut(incoming, cut.Query{MinNumber: message.From}, func() {
		first := message.From
		if first == 0 {
			first, incoming.response.isProvisional = m.state.Latest.Number, !m.isCurrent()
		}
		if err := m.checkLostCuts(first); err != nil {
			incoming.sendError(err)
			return
		}
		if first < m.state.Floor.Number {
			incoming.sendError(m.state.NewExpiredError(first))
			return
		}
		if isPacked {
			m.respondWithPackedCuts(incoming, first)
		} else {
			m.respondWithCuts(incoming, first, message.Ranges)
		}
	})
}

// respondWithCuts requires that the cut with the number first is published and retained.
func (m *machine) respondWithCuts(incoming *request, first uint64, ranges *cutlinev1.KeyRange) {
	var body []byte
	cluster := m.state.Directory
	addCut := func(current *cut.Cut) bool {
		body = codec.AppendBytes(body, m.encodedCuts.encodeCut(current, ranges, cluster))
		return len(body) < maxListBytes
	}
	m.respondWithList(incoming, first, addCut, func() []byte { return body })
}

// respondWithList passes consecutive cuts from the number first to addCut, while that returns true, and then responds
// with the result of encodeBody.
func (m *machine) respondWithList(incoming *request, first uint64, addCut func(*cut.Cut) bool, encodeBody func() []byte) {
	visitCut := func(current *cut.Cut) bool {
		// The first condition fails if a recovery has skipped the numbers in between.
		return current.Number-first < maxListCutCount && addCut(current) && current.Number+1-first < maxListCutCount
	}
	m.respondWithCutScan(incoming, first, visitCut, encodeBody)
}

// respondWithCutScan is respondWithList without a limit, under the rules of cutlog.Log.Scan.
func (m *machine) respondWithCutScan(incoming *request, first uint64, visitCut func(*cut.Cut) bool, encodeBody func() []byte) {
	if recent := m.log.ListRecent(first); recent != nil {
		m.respondOnWorker(incoming, func() []byte {
			for _, current := range recent {
				if !visitCut(current) {
					break
				}
			}
			return encodeBody()
		})
		return
	}
	m.log.Scan(cut.Query{MinNumber: first}, visitCut, func(err error) {
		if err != nil {
			incoming.sendError(m.convertLogError(err))
			return
		}
		m.respondOnWorker(incoming, encodeBody)
	})
}
