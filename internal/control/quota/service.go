// Package quota measures the live data of each prefix whose rule has a quota, and stops the growth of a full one.
//
// The cells of a prefix have leaders on many nodes. In each round, every node with a replica of such a cell reports
// the sizes of those that it leads to the accountants of the prefix, which are the voters of its first cell. They answer
// with the total. Nothing is stored or replicated, and the root takes no part (I8). An accountant that has just started
// knows too little, so the highest of the most complete answers counts.
// journal/prefix-quotas.md has the alternatives.
package quota

import (
	"maps"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	roundInterval = 100 * time.Millisecond
	callTimeout   = time.Second
)

// Config holds the dependencies of a Service.
type Config struct {
	Endpoint     *peer.Endpoint
	Replicas     *replica.Manager
	Loop         executor.Executor
	GetElapsed   func() time.Duration
	GetDirectory func() *directory.Directory
	// GetAvailableBytes returns the free disk space of this node above its reserve.
	GetAvailableBytes func() int64
	// GetCapacityBytes returns the size of that disk.
	GetCapacityBytes func() int64
	// GetFreeBytes returns its free space including the reserve, and GetLogBytes the size of the WAL on it.
	GetFreeBytes, GetLogBytes func() int64
	ReserveBytes              int64
}

// Service enforces the quotas on the replicas of one node, and is an accountant for any node.
type Service struct {
	config Config
	// The remaining fields belong to Config.Loop.
	ledger ledger
	limits limits
	// isMeasuring is set while a round is running or scheduled.
	isMeasuring bool
	// usedBytes holds the last known total of each prefix with local replicas.
	usedBytes map[string]int64
	// pendingMeasurementCount is the number of running calls of enforceDiskShare.
	pendingMeasurementCount int
	// isStopped holds the last result of updateStoppedPrefix for each prefix that exceeds its share.
	isStopped map[string]bool
}

// Start precedes the start of the endpoint.
func Start(config Config) *Service {
	s := &Service{config: config, ledger: ledger{accounts: make(map[string]*account)}, isStopped: make(map[string]bool)}
	config.Endpoint.Serve(peer.MethodReportSizes, func(_ directory.NodeID, request []byte, respond func([]byte, error)) {
		config.Loop.Post(func() { respond(s.ledger.addReports(request, config.GetDirectory(), config.GetElapsed())) })
	})
	config.Endpoint.Serve(peer.MethodRefuseHistory, func(from directory.NodeID, request []byte, respond func([]byte, error)) {
		config.Loop.Post(func() { s.serveDiskRefusal(from, request, respond) })
	})
	config.Loop.Post(s.UpdateLimits)
	return s
}

// limits holds the quotas of a directory.
type limits struct {
	bytesByPrefix map[string]int64
	prefixLengths []int
}

func collectLimits(rules []directory.Rule) limits {
	collected := limits{bytesByPrefix: make(map[string]int64)}
	for index := range rules {
		if rule := &rules[index]; rule.QuotaBytes > 0 {
			collected.bytesByPrefix[string(rule.Prefix)] = rule.QuotaBytes
			collected.prefixLengths = append(collected.prefixLengths, len(rule.Prefix))
		}
	}
	slices.Sort(collected.prefixLengths)
	collected.prefixLengths = slices.Compact(collected.prefixLengths)
	return collected
}

// listPrefixes returns the prefixes with a quota that hold all of keys.
func (l limits) listPrefixes(keys keyspace.Range) (prefixes []string) {
	for _, length := range l.prefixLengths {
		if length > len(keys.Start) {
			break
		}
		prefix := keys.Start[:length]
		if l.bytesByPrefix[string(prefix)] > 0 && keyspace.NewPrefixRange(prefix).Intersect(keys).Equal(keys) {
			prefixes = append(prefixes, string(prefix))
		}
	}
	return prefixes
}

// UpdateLimits follows each change of the directory, on Config.Loop.
func (s *Service) UpdateLimits() {
	current := s.config.GetDirectory()
	// A backup can hold more than its quota, and must still be restored whole.
	if current.IsRestoring() {
		return
	}
	s.limits = collectLimits(current.Rules)
	if s.isMeasuring {
		s.config.Replicas.SetQuotaErrors(s.checkQuotas)
	} else {
		s.runRound()
	}
}

func (s *Service) runRound() {
	s.ledger.removeAbandonedAccounts(s.config.GetElapsed())
	s.ledger.removeMergedCells(s.config.GetDirectory().ListRecentMergedCells())
	s.isMeasuring = len(s.limits.bytesByPrefix) > 0
	if !s.isMeasuring {
		s.usedBytes = nil
		return
	}
	ledCells := make(map[string][]replica.CellSize)
	sizes := s.config.Replicas.ListSizes()
	s.checkDiskShares(sizes)
	for _, cell := range sizes {
		for _, prefix := range s.limits.listPrefixes(cell.Range) {
			// A follower asks for the total too, so that it knows a full prefix before it is elected.
			cells := ledCells[prefix]
			// One report moves the rows of a merge from the frozen cell to the other, so none counts twice.
			if cell.IsLeader && !cell.IsFrozen {
				cells = append(cells, cell)
				if cell.LastAbsorbedID != 0 {
					cells = append(cells, replica.CellSize{ID: cell.LastAbsorbedID})
				}
			}
			ledCells[prefix] = cells
		}
	}
	s.reportSizes(ledCells, func(totals map[string]total) {
		usedBytes := make(map[string]int64, len(ledCells))
		for prefix := range ledCells {
			answered, isAnswered := totals[prefix]
			usedBytes[prefix] = answered.sizeBytes
			if !isAnswered || answered.coverage == coveragePartial {
				usedBytes[prefix] = max(answered.sizeBytes, s.usedBytes[prefix])
			}
		}
		s.usedBytes = usedBytes
		s.config.Replicas.SetQuotaErrors(s.checkQuotas)
		s.config.Loop.PostAfter(roundInterval, s.runRound)
	})
}

func (s *Service) checkQuotas(keys keyspace.Range) *cutlinev1.Error {
	for _, prefix := range s.limits.listPrefixes(keys) {
		if usedBytes, quotaBytes := s.usedBytes[prefix], s.limits.bytesByPrefix[prefix]; usedBytes >= quotaBytes {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
				"the prefix %q has reached its quota of %d bytes; delete keys, or raise it with `cutline rule set --quota`",
				prefix, quotaBytes)
		}
	}
	return nil
}

// AddUsage sets UsedBytes in those of rules that have a quota, and a reachable accountant that knows all their cells.
// done runs on Config.Loop.
func (s *Service) AddUsage(rules []*cutlinev1.Rule, done func()) {
	queries := make(map[string][]replica.CellSize)
	for _, rule := range rules {
		if rule.QuotaBytes > 0 {
			queries[string(rule.Prefix)] = nil
		}
	}
	s.config.Loop.Post(func() {
		s.reportSizes(queries, func(totals map[string]total) {
			for _, rule := range rules {
				if answered, isAnswered := totals[string(rule.Prefix)]; isAnswered && answered.coverage != coveragePartial {
					rule.UsedBytes = &answered.sizeBytes
				}
			}
			done()
		})
	})
}

// reportSizes makes one call to each accountant of the prefixes of ledCells. done gets the totals that any has answered.
func (s *Service) reportSizes(ledCells map[string][]replica.CellSize, done func(totals map[string]total)) {
	current := s.config.GetDirectory()
	reports := make(map[directory.NodeID][]report)
	for _, prefix := range slices.Sorted(maps.Keys(ledCells)) {
		for _, voter := range current.Cells[current.FindCellIndex([]byte(prefix))].Membership.Voters {
			reports[voter.GetNode()] = append(reports[voter.GetNode()], report{prefix: prefix, cells: ledCells[prefix]})
		}
	}
	totals, pendingCount := make(map[string]total), len(reports)
	if pendingCount == 0 {
		done(totals)
	}
	for _, accountant := range slices.Sorted(maps.Keys(reports)) {
		var request []byte
		for _, sent := range reports[accountant] {
			request = sent.appendTo(request)
		}
		s.config.Endpoint.Call(accountant, peer.MethodReportSizes, request, callTimeout, func(response []byte, _ error) {
			s.config.Loop.Post(func() {
				// A failed call has no response.
				for index, answered := range decodeTotals(response, len(reports[accountant])) {
					prefix := reports[accountant][index].prefix
					if best, isKnown := totals[prefix]; !isKnown || answered.isBetterThan(best) {
						totals[prefix] = answered
					}
				}
				pendingCount--
				if pendingCount == 0 {
					done(totals)
				}
			})
		})
	}
}
