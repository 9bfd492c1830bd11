package simulation

import (
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestRevocationIsAcknowledgedOnlyOnceNoRecoveryUndoesIt(t *testing.T) {
	const codeOK, codeUnknown = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED, cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		leader, followers := s.getRoles(rootID)
		survivor := followers[0]
		lowering := &cutlinev1.Grant{Principal: "dns", Level: cutlinev1.AccessLevel_ACCESS_LEVEL_READ}
		deletion := &cutlinev1.Grant{Principal: "dns", Level: cutlinev1.AccessLevel_ACCESS_LEVEL_NONE}
		addition := &cutlinev1.Grant{Principal: "vm", Level: cutlinev1.AccessLevel_ACCESS_LEVEL_READ}
		setGrant(s.Cluster, leader, cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
		s.partitionNodes(survivor)
		s.Scheduler.RunFor(failoverTimeout)
		// A repetition must have the result of the first attempt.
		for _, grant := range []*cutlinev1.Grant{addition, addition} {
			s.requireGrantResult(leader, grant, codeOK)
		}
		for _, grant := range []*cutlinev1.Grant{lowering, lowering, deletion, deletion} {
			s.requireGrantResult(leader, grant, codeUnknown)
		}
		s.require(!hasGrant(leader) && !hasGrant(followers[1]), "a reachable node has the revoked grant")

		_, err := requestGrant(s.Cluster, leader, &cutlinev1.Grant{Principal: "vm", Prefix: []byte("mistyped")})
		message := cutlinev1.FindError(err).GetMessage()
		s.require(strings.Contains(message, "mistyped") && strings.Contains(message, "has changed nothing"),
			"the deletion of an absent grant has the error %v", err)

		s.Heal()
		s.waitForHealth()
		s.requireGrantResult(leader, deletion, cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND)
		s.partitionNodes(survivor)
		leader.Destroy()
		followers[1].Destroy()
		s.RecoverGroups(newRootRecovery(), survivor)
		s.Scheduler.RunFor(failoverTimeout)
		s.require(!hasGrant(survivor), "the recovery has undone the revocation")
	})
}
