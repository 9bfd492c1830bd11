package simulation

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
	"github.com/muralto/cutline/internal/platform/clock"
)

// incrementAsPrincipal sends an increment of key with a constant request ID and deadline to gateway, as the principal of
// setGrant. Simulated nodes have no access layer, so it admits the operation with the directory of gateway, as a server does.
// It returns the refusal of that layer.
func (s *scenario) incrementAsPrincipal(authority certtest.Authority, gateway *Node, key string, deadline int64) (refusal error) {
	nodeStore := authority.IssueStore(certificates.RoleNode, gateway.Identity.Name)
	guard := access.NewGuard(nodeStore, gateway.GetRunning().GetDirectory, s.Scheduler.GetTime, slog.New(slog.DiscardHandler))
	caller, err := guard.OpenCaller(authority.T.Context(), authority.IssueState(certificates.RoleClient, "dns"))
	s.requireSuccess(err)
	operation := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: []byte(key), Delta: 1,
		RequestId: []byte("0123456789abcdef"), Deadline: deadline, TimeoutMs: uint32(serverTimeout.Milliseconds()),
	}
	caller.AdmitOperations([]*cutlinev1.Operation{operation}, func(result *cutlinev1.Result) { refusal = result.Error })
	if refusal != nil {
		return refusal
	}
	result := Await(s.Cluster, func(done func(*cutlinev1.Result)) { s.NewClient("dns", gateway).startAttempt(operation, 1, done) })
	s.require(result.Error == nil, "the increment through %s has the error %v", gateway.Identity.Name, result.Error)
	return nil
}

// If the recovery loses the grant, the isolated region keeps the first ID of the principal, and the survivors assign a second.
func TestRetryUnderLostPrincipalIDAppliesOnce(t *testing.T) {
	t.Parallel()
	options := recoveryOptions
	options.seedCount = 1
	for _, isGrantLost := range []bool{true, false} {
		t.Run(fmt.Sprint("isGrantLost=", isGrantLost), func(t *testing.T) {
			runSeeds(t, options, func(s *scenario) {
				s.StopLoad()
				authority := certtest.NewAuthority(t)
				survivors, isolated := s.ListRegionNodes(0), s.ListRegionNodes(2)
				if isGrantLost {
					s.partitionNodes(survivors...)
					s.Scheduler.RunFor(failoverTimeout)
				}
				setGrant(s.Cluster, isolated[0], cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
				startLostNodes := cutPower(s.ListRegionNodes(1))
				s.partitionNodes(survivors...)
				s.RecoverGroups(newRootRecovery(), survivors...)
				s.require(hasGrant(survivors[0]) != isGrantLost, "whether the recovered root has the grant is %t", isGrantLost)
				setGrant(s.Cluster, survivors[0], cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
				s.Scheduler.RunFor(time.Duration(clock.MaxSkew)*time.Microsecond + 5*time.Second)

				key, deadline := formatKey(s.cell, "counter"), s.GetTrueTime()+cutlinev1.MaxTimeout.Microseconds()
				s.requireSuccess(s.incrementAsPrincipal(authority, isolated[0], key, deadline))
				s.Network.Heal()
				startLostNodes()
				s.waitForHealth()
				s.requireSuccess(s.incrementAsPrincipal(authority, survivors[0], key, deadline))
				version := s.requireAcknowledged(s.getKey(key, survivors...)).Rows[0].Version
				s.require(version == 1, "the counter has version %d after the retry; expected 1", version)
			})
		})
	}
}

// The survivors lack a principal of release 0.3. The isolated region has it with the scope of its ID, and admits its
// writes for longer than any deadline after the recovery.
func TestRetryAfterRecoveryDuringUpgradeAppliesOnce(t *testing.T) {
	options := recoveryOptions
	options.seedCount = 3
	options.FeatureLevel = directory.FeatureLevelExtendedState
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		authority := certtest.NewAuthority(t)
		survivors, isolated := s.ListRegionNodes(0), s.ListRegionNodes(2)
		s.partitionNodes(survivors...)
		s.Scheduler.RunFor(failoverTimeout)
		setGrant(s.Cluster, isolated[0], cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
		for _, member := range s.Nodes {
			restartWithLevel(member, directory.SupportedFeatureLevel)
		}
		s.Scheduler.RunFor(2 * failoverTimeout)
		startLostNodes := cutPower(s.ListRegionNodes(1))
		s.RecoverGroups(newRootRecovery(), survivors...)
		// The root may refuse this grant.
		_, _ = requestGrant(s.Cluster, survivors[0], &cutlinev1.Grant{Principal: "dns", Level: cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE})
		s.Scheduler.RunFor(time.Duration(clock.MaxSkew)*time.Microsecond + 5*time.Second)

		key, deadline := formatKey(s.cell, "counter"), s.GetTrueTime()+cutlinev1.MaxTimeout.Microseconds()
		s.requireSuccess(s.incrementAsPrincipal(authority, isolated[0], key, deadline))
		s.Network.Heal()
		startLostNodes()
		s.waitForHealth()
		s.waitForEnabledLevel(s.Nodes, directory.SupportedFeatureLevel)
		setGrant(s.Cluster, survivors[0], cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
		s.require(s.GetTrueTime() < deadline, "the deadline %d has passed before the retry", deadline)
		_ = s.incrementAsPrincipal(authority, survivors[0], key, deadline) // A refusal has no effect.
		version := s.requireAcknowledged(s.getKey(key, survivors...)).Rows[0].Version
		s.require(version == 1, "the counter has version %d after the retry; expected 1", version)

		s.Scheduler.RunFor(time.Duration(clock.MaxSkew)*time.Microsecond + 5*time.Second)
		deadline = s.GetTrueTime() + cutlinev1.MaxTimeout.Microseconds()
		s.requireSuccess(s.incrementAsPrincipal(authority, survivors[0], formatKey(s.cell, "other"), deadline))
	})
}
