package node

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/policy"
)

// awaitKeyGroups waits until every cell of the prefix of update has adopted the declarations of groupsVersion.
// From then on none of them splits inside a group. An earlier split that the root had not yet
// recorded fails the declaration; the root withdraws it when it records that split. The other
// settings of update stay, so the failure is definite only if there are none.
func (n *Node) awaitKeyGroups(update policy.RuleUpdate, groupsVersion uint64, timeout time.Duration, done func(error)) {
	prefix := update.Prefix
	declared := keyspace.GroupRule{Prefix: prefix, OmitsLeases: update.GroupsOmitLeases}
	if update.GroupDepth != nil {
		declared.Depth = int(*update.GroupDepth)
	}
	n.Gateway.SurveyCells(keyspace.NewPrefixRange(prefix), groupsVersion, timeout, func(survey gateway.CellSurvey, err error) {
		for _, boundary := range survey.Boundaries {
			if conflict := policy.CheckCellBoundary(declared, boundary); conflict != nil {
				if update.HasSettingsBesideKeyGroups() {
					conflict = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
						"the other settings of the rule have changed, but %v", conflict)
				}
				done(conflict)
				return
			}
		}
		if err != nil {
			err = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
				"the rule of prefix %q has changed, but not all of its cells have confirmed its key groups; they adopt them in the background, and setting the group depth again waits for that: %v", prefix, err)
		}
		done(err)
	})
}
