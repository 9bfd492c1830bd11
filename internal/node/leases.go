package node

import (
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

const leaseRuleCheckInterval = 10 * time.Second

func (n *Node) newExpiryConfig() replica.ExpiryConfig {
	return replica.ExpiryConfig{
		FindStepAfter: n.clock.FindStepAfter,
		ReleaseLease: func(id int64, ended lease.Lease, recoveryVersion uint64) int {
			return n.Leases.ReleaseLease(id, ended, recoveryVersion)
		},
		AdvanceBarrier: func(recoveryVersion uint64) bool { return n.Leases.AdvanceBarrier(recoveryVersion) },
		RepairAttachments: func(attachments []lease.Attachment, cellKeys keyspace.Range, done func(lease.RepairOutcome)) {
			n.Leases.RepairAttachments(attachments, cellKeys, done)
		},
		ShouldDiscardValues: func(key []byte) bool { return n.Gateway.ShouldDiscardValues(key) },
	}
}

func (n *Node) newLeaseService() *leases.Service {
	var nextRuleCheckAt atomic.Int64
	var checkedVersion atomic.Uint64
	return leases.NewService(leases.Config{
		Gateway:      n.Gateway,
		GetDirectory: n.GetDirectory,
		GetElapsed:   n.clock.GetElapsed,
		Region:       n.config.Identity.Region,
		NodeName:     n.config.Identity.Name,
		StartID:      n.endpoint.GetStartID(),
		ListFormerIDs: func(principal uint32) []uint32 {
			return n.GetDirectory().Access.ListFormerIDs(principal)
		},
		OnGrant: func() {
			now, version := n.clock.GetElapsed(), n.GetDirectory().Version
			checkAt := nextRuleCheckAt.Load()
			isDue := checkedVersion.Swap(version) != version || int64(now) >= checkAt
			if isDue && nextRuleCheckAt.CompareAndSwap(checkAt, int64(now+leaseRuleCheckInterval)) {
				n.controlLoop.Post(n.addLeaseRule)
			}
		},
	})
}

// addLeaseRule places the leases that this region grants in this region, unless a rule already names
// their prefix or gives them voters in several regions. Until the balancer has moved them, their cell serves them.
func (n *Node) addLeaseRule() {
	region := n.config.Identity.Region
	prefix := n.Leases.GetRegionPrefix()
	current := n.GetDirectory()
	rule := current.ResolveRule(prefix)
	if rule.Region == region || rule.SpansRegions() || current.FindRuleIndex(prefix) >= 0 {
		return
	}
	request := &cutlinev1.SetRuleRequest{Prefix: prefix, Region: &region}
	n.SetRule(request, leaseRuleCheckInterval, func(_ *cutlinev1.Rule, err error) {
		if err != nil {
			n.config.Logger.Warn("the leases of this region stay in another region for now", "error", err)
		}
	})
}
