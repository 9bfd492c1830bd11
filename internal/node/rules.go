package node

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root"
	"github.com/muralto/cutline/internal/root/state"
)

// SetRule creates or changes a rule, and returns it. done runs once, on any goroutine.
func (n *Node) SetRule(request *cutlinev1.SetRuleRequest, timeout time.Duration, done func(*cutlinev1.Rule, error)) {
	n.SetRuleAs(0, request, timeout, done)
}

// SetRuleAs is SetRule under the grants and the quotas of the principal with authorID, unless that is 0.
func (n *Node) SetRuleAs(authorID uint32, request *cutlinev1.SetRuleRequest, timeout time.Duration, done func(*cutlinev1.Rule, error)) {
	update := policy.RuleUpdate{Prefix: request.Prefix, Region: request.Region, RetentionMs: request.RetentionMs, GroupDepth: request.GroupDepth}
	update.ChangeID = request.ChangeId
	if request.CrossCell && request.ChangeId != nil {
		// commitCrossCellUpdate repeats a rejected change, which would get the stored result again.
		done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "change_id excludes cross_cell"))
		return
	}
	if request.CrossCell {
		update.DeclaresCrossCell = true
	}
	if request.QuotaBytes != nil {
		update.QuotaBytes = request.QuotaBytes
		done = n.addConfirmation(n.clock.GetElapsed()+timeout, done)
	}
	if request.VoterRegions != nil || request.ReplicaCount != nil {
		update.VoterRegions = convertRegionList(request.VoterRegions)
		update.ReplicaCount = request.ReplicaCount
	}
	update.Mirrors = convertRegionList(request.Mirrors)
	n.updateRule(authorID, update, timeout, done)
}

func convertRegionList(list *cutlinev1.RegionList) *[]string {
	if list == nil {
		return nil
	}
	// An empty list must not be encoded as null, which would keep the regions.
	return new(append([]string{}, list.Regions...))
}

// addConfirmation delays a success until the reachable nodes have the rule. A node whose last sync has failed would
// otherwise enforce the previous quota until its next poll.
func (n *Node) addConfirmation(deadline time.Duration, done func(*cutlinev1.Rule, error)) func(*cutlinev1.Rule, error) {
	return func(rule *cutlinev1.Rule, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		// The rule is committed, so a silent node must not use up the timeout of the request.
		now := n.clock.GetElapsed()
		timeout := min(confirmationTimeout, (deadline-now)/2)
		n.confirmOnAllNodes(n.GetDirectory().Version, now+timeout, func([]string) { done(rule, nil) })
	}
}

// DeleteRule removes the rule of prefix. done runs once, on any goroutine.
func (n *Node) DeleteRule(prefix []byte, timeout time.Duration, done func(*cutlinev1.DeleteRuleResponse, error)) {
	n.DeleteRuleAs(0, prefix, timeout, done)
}

// DeleteRuleAs is DeleteRule with the authorID of SetRuleAs.
func (n *Node) DeleteRuleAs(authorID uint32, prefix []byte, timeout time.Duration, done func(*cutlinev1.DeleteRuleResponse, error)) {
	n.updateRule(authorID, policy.RuleUpdate{Prefix: prefix, IsDelete: true}, timeout, func(_ *cutlinev1.Rule, err error) {
		done(&cutlinev1.DeleteRuleResponse{}, err)
	})
}

// ListRules returns all rules. done runs once, on any goroutine.
func (n *Node) ListRules(timeout time.Duration, done func(*cutlinev1.ListRulesResponse, error)) {
	n.Root.ListRules(timeout, func(response *cutlinev1.ListRulesResponse, err error) {
		n.quotas.AddUsage(response.GetRules(), func() { done(response, err) })
	})
}

// GetSettings returns the settings of the root or, if no root replica answers, the rules of this node's
// directory. done runs once, on any goroutine.
func (n *Node) GetSettings(timeout time.Duration, done func(*cutlinev1.GetSettingsResponse, error)) {
	const maxRootTimeout = 3 * time.Second
	n.Root.GetSettings(min(timeout/2, maxRootTimeout), func(settings *cutlinev1.GetSettingsResponse, err error) {
		if err != nil {
			settings = &cutlinev1.GetSettingsResponse{Rules: apimodel.ListRules(n.GetDirectory())}
		}
		done(settings, nil)
	})
}

// updateRule runs the steps of a change of a rule.
func (n *Node) updateRule(authorID uint32, update policy.RuleUpdate, timeout time.Duration, done func(*cutlinev1.Rule, error)) {
	deadline, current := n.clock.GetElapsed()+timeout, n.GetDirectory()
	update.GroupsOmitLeases = true
	n.keepLeasesInRegions(listDisplacedLeaseRegions(current, update), deadline, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if update.DeclaresCrossCell {
			n.commitCrossCellUpdate(authorID, update, deadline, done)
			return
		}
		n.commitRuleUpdate(authorID, update, deadline-n.clock.GetElapsed(), done)
	})
}

// commitRuleUpdate also waits for the cells to adopt changed key groups.
func (n *Node) commitRuleUpdate(
	authorID uint32, update policy.RuleUpdate, timeout time.Duration, done func(*cutlinev1.Rule, error),
) {
	deadline, previous := n.clock.GetElapsed()+timeout, n.GetDirectory()
	n.changePlacement(state.PlacementChange{AuthorID: authorID, UpdateRule: &update}, timeout, func(result root.PlacementResult, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		groupsVersion := result.Directory.KeyGroupsVersion
		if update.GroupDepth == nil && (!update.IsDelete || groupsVersion == previous.KeyGroupsVersion) {
			done(result.Rule, nil)
			return
		}
		n.awaitKeyGroups(update, groupsVersion, deadline-n.clock.GetElapsed(), func(err error) {
			if err != nil {
				result.Rule = nil
			}
			done(result.Rule, err)
		})
	})
}

// changePlacement commits change in the root, and adopts the resulting directory before it calls done.
func (n *Node) changePlacement(change state.PlacementChange, timeout time.Duration, done func(root.PlacementResult, error)) {
	n.Root.ChangePlacement(change, timeout, func(result root.PlacementResult, err error) {
		n.controlLoop.Post(func() {
			if err == nil {
				n.setDirectory(result.Directory)
			}
			done(result, err)
		})
	})
}
