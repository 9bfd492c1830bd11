package node

import (
	"bytes"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/policy"
)

// commitCrossCellUpdate is commitRuleUpdate for an update with DeclaresCrossCell. The root rejects it if its key groups
// differ from those that this node has awaited, in which case both steps are repeated until deadline.
func (n *Node) commitCrossCellUpdate(
	authorID uint32, update policy.RuleUpdate, deadline time.Duration, done func(*cutlinev1.Rule, error),
) {
	current := n.GetDirectory()
	update.AwaitedGroupsVersion = new(current.KeyGroupsVersion)
	finishCommit := func(rule *cutlinev1.Rule, err error) {
		if cutlinev1.FindError(err).GetCode() != cutlinev1.ErrorCode_ERROR_CODE_INVALID {
			done(rule, err)
			return
		}
		n.RefreshDirectory(func(refreshErr error) {
			switch {
			case refreshErr != nil:
				done(nil, refreshErr)
			case n.GetDirectory().KeyGroupsVersion != current.KeyGroupsVersion && n.clock.GetElapsed() < deadline:
				n.commitCrossCellUpdate(authorID, update, deadline, done)
			default:
				done(nil, err)
			}
		})
	}
	n.awaitDissolvedGroups(current, update.Prefix, deadline, func(err error) {
		if err != nil {
			done(nil, cutlinev1.Errorf(cutlinev1.ConvertError(err).Code,
				"prefix %q was not declared, because not all of its cells have confirmed the current key groups: %v",
				update.Prefix, err))
			return
		}
		n.commitRuleUpdate(authorID, update, deadline-n.clock.GetElapsed(), finishCommit)
	})
}

// awaitDissolvedGroups waits until the cells of prefix have the key groups of current, and a cut contains the earlier
// writes at both ends of prefix. Otherwise a cell could commit, or have yet to report, a transaction of a dissolved
// group around prefix. A cut would read one part of it at the horizon, and the other at the reported position.
func (n *Node) awaitDissolvedGroups(
	current *directory.Directory, prefix []byte, deadline time.Duration, done func(error),
) {
	keys := keyspace.NewPrefixRange(prefix)
	_, isDeclared := current.FindCrossCellFloor(keys)
	// A cluster that is being restored has served no transaction, and has no cut to await.
	if isDeclared || len(prefix) == 0 || current.KeyGroupsVersion == 0 || current.IsRestoring() {
		done(nil)
		return
	}
	timeout := deadline - n.clock.GetElapsed()
	n.Gateway.SurveyCells(keys, current.KeyGroupsVersion, timeout, func(survey gateway.CellSurvey, err error) {
		if err != nil {
			done(err)
			return
		}
		cellKeys := [][]byte{prefix}
		if len(survey.Boundaries) > 0 {
			cellKeys = append(cellKeys, slices.MaxFunc(survey.Boundaries, bytes.Compare))
		}
		n.awaitContainingCut(cellKeys, survey.Revision, deadline, done)
	})
}

// awaitContainingCut waits for a cut in which the position of each of keys is at least revision.
func (n *Node) awaitContainingCut(keys [][]byte, revision int64, deadline time.Duration, done func(error)) {
	if len(keys) == 0 || revision == 0 {
		done(nil)
		return
	}
	write := &cutlinev1.WriteReference{Key: keys[0], Revision: revision}
	request := &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Containing{Containing: write}}
	n.Root.GetCut(request, deadline-n.clock.GetElapsed(), func(_ *cutlinev1.Cut, err error) {
		if err != nil {
			done(err)
			return
		}
		n.awaitContainingCut(keys[1:], revision, deadline, done)
	})
}
