package placement

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// Client rates are averaged over windows of clientWindowRoundCount rounds. Clients move after
	// two windows in which a node differs from the mean by more than clientTolerance.
	clientWindowRoundCount = 5
	clientTolerance        = 0.07
	// minClientScale is the least mean, in operations per second, that clientTolerance refers to.
	minClientScale = 2000
)

// Redirect asks Source to send clients with Rate operations per second to Endpoint.
type Redirect struct {
	Source   directory.NodeID `json:"-"`
	Rate     float64          `json:"rate"`
	Endpoint string           `json:"endpoint"`
}

// clientWindow sums the client rates of the nodes that were live in each of its rounds.
type clientWindow struct {
	roundCount int
	rateSums   map[directory.NodeID]float64
	// imbalancedPools holds the pools that were imbalanced in the previous window.
	imbalancedPools map[directory.PoolID]bool
}

// planRedirects spreads the operations of clients evenly over the available nodes of each pool of the
// region. Receiving and answering them is a large part of a node's work.
func (r *round) planRedirects() {
	window := &r.clients
	sums := make(map[directory.NodeID]float64)
	for _, node := range r.nodes {
		// A slow node redirects its clients by itself.
		if node.IsSlow {
			continue
		}
		if previous, isKnown := window.rateSums[node.ID]; node.IsLive && node.Region == r.view.Region && (isKnown || window.roundCount == 0) {
			sums[node.ID] = previous + node.ClientRate/clientWindowRoundCount
		}
	}
	if window.rateSums, window.roundCount = sums, window.roundCount+1; window.roundCount < clientWindowRoundCount {
		return
	}
	imbalancedPools := make(map[directory.PoolID]bool)
	for _, pool := range r.poolsByRegion[r.view.Region] {
		nodes := slices.DeleteFunc(slices.Clone(pool.nodes), func(node *modelNode) bool { _, isKnown := sums[node.ID]; return !isKnown })
		surpluses, isImbalanced := computeClientSurpluses(nodes, sums)
		if isImbalanced && window.imbalancedPools[pool.id] {
			r.addRedirects(nodes, surpluses)
		} else {
			imbalancedPools[pool.id] = isImbalanced
		}
	}
	*window = clientWindow{imbalancedPools: imbalancedPools}
}

// computeClientSurpluses returns the rate that each of nodes should give up, which may be negative.
func computeClientSurpluses(nodes []*modelNode, sums map[directory.NodeID]float64) (surpluses map[*modelNode]float64, isImbalanced bool) {
	totalRate, availableCount := 0.0, 0
	for _, node := range nodes {
		if totalRate += sums[node.ID]; node.isAvailable() {
			availableCount++
		}
	}
	mean := totalRate / float64(max(1, availableCount))
	surpluses = make(map[*modelNode]float64)
	for _, node := range nodes {
		if surpluses[node] = sums[node.ID]; node.isAvailable() {
			surpluses[node] -= mean
		}
		isImbalanced = isImbalanced || max(surpluses[node], -surpluses[node]) > clientTolerance*max(mean, minClientScale)
	}
	return surpluses, isImbalanced
}

func (r *round) addRedirects(nodes []*modelNode, surpluses map[*modelNode]float64) {
	slices.SortStableFunc(nodes, func(left, right *modelNode) int { return cmp.Compare(surpluses[right], surpluses[left]) })
	for len(nodes) > 1 {
		source, target := nodes[0], nodes[len(nodes)-1]
		rate := min(surpluses[source], -surpluses[target])
		if rate <= 0 {
			return
		}
		r.plan.Redirects = append(r.plan.Redirects, Redirect{Source: source.ID, Rate: rate, Endpoint: target.ClientAddress})
		if surpluses[source], surpluses[target] = surpluses[source]-rate, surpluses[target]+rate; surpluses[source] <= 0 {
			nodes = nodes[1:]
		} else {
			nodes = nodes[:len(nodes)-1]
		}
	}
}
