package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

type modelToken struct {
	lease, revision int64
	keys            []string
	// isReleased is set once the lease has ceased to have one of keys, and isLost once another lease has had one.
	isReleased, isLost bool
	isBeforeUpgrade    bool
}

// fencingModel draws requests, and knows which tokens must be valid and invalid after them.
type fencingModel struct {
	*scenario
	store      *leaseStore
	random     *rand.Rand
	leases     []int64
	leaseByKey map[string]int64
	tokens     []*modelToken
	isUpgraded bool
	// hasOtherEarlierPut has the leases that sent any put but a successful acquisition before the upgrade.
	hasOtherEarlierPut       map[int64]bool
	validCount, invalidCount int
}

// setLease records that key has the lease with id, or none if that is 0.
func (m *fencingModel) setLease(key string, id int64) {
	m.leaseByKey[key] = id
	for _, token := range m.tokens {
		if token.lease != id && slices.Contains(token.keys, key) {
			token.isReleased, token.isLost = true, token.isLost || id != 0
		}
	}
}

// acquireKeys also puts ownerKey without a condition, unless that is empty.
func (m *fencingModel) acquireKeys(id int64, keys []string, ownerKey string) {
	request := buildJointAcquisition(id, keys...)
	if ownerKey != "" {
		request.Success = append(request.Success, buildAcquisition(ownerKey, id).Success...)
	}
	err := m.store.executeAcquisition(request, id)
	if slices.ContainsFunc(keys, func(key string) bool { return m.leaseByKey[key] != 0 }) {
		m.require(err != nil, "the acquisition of %q has succeeded although one exists", keys)
		m.hasOtherEarlierPut[id] = m.hasOtherEarlierPut[id] || !m.isUpgraded
		return
	}
	hasLostLock := slices.ContainsFunc(m.tokens, func(token *modelToken) bool { return token.lease == id && token.isReleased })
	if hasLostLock && cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID {
		return
	}
	m.requireSuccess(err)
	for _, key := range keys {
		m.setLease(key, id)
	}
	if ownerKey != "" {
		m.setLease(ownerKey, id)
	}
	m.tokens = append(m.tokens, &modelToken{lease: id, revision: m.store.tokenRevisions[id], keys: keys, isBeforeUpgrade: !m.isUpgraded})
}

func (m *fencingModel) executeRandomWrite(locks []string) {
	order := m.random.Perm(len(locks))
	id, lock := m.leases[m.random.IntN(len(m.leases))], locks[order[0]]
	switch choice, holder := m.random.IntN(10), m.leaseByKey[lock]; {
	case choice < 5:
		keys := []string{lock}
		// Transactions with several keys from before the upgrade are a known issue.
		if m.isUpgraded && choice == 0 {
			keys = append(keys, locks[order[1]])
		}
		var ownerKey string
		if m.isUpgraded && m.random.IntN(2) == 0 {
			ownerKey = lock + "-owner"
		}
		m.acquireKeys(id, keys, ownerKey)
	case holder == 0:
		m.leases[m.random.IntN(len(m.leases))] = m.store.requireLease(time.Hour)
	case choice < 7:
		m.store.deleteLockKey(lock)
		m.setLease(lock, 0)
	case choice < 9:
		m.requireSuccess(m.store.updateLock(lock, holder))
		m.hasOtherEarlierPut[holder] = m.hasOtherEarlierPut[holder] || !m.isUpgraded
	default:
		m.store.requirePut(lock, &cutlinev1.PutRequest{Lease: id})
		m.setLease(lock, id)
		m.hasOtherEarlierPut[id] = m.hasOtherEarlierPut[id] || !m.isUpgraded
	}
}

// acquireWithFormerLock makes a new lease release its first lock, and recreate that as the owner key of another.
func (m *fencingModel) acquireWithFormerLock(firstLock, lock string) {
	id := m.store.requireLease(time.Hour)
	m.acquireKeys(id, []string{firstLock}, "")
	m.store.deleteLockKey(firstLock)
	m.setLease(firstLock, 0)
	m.acquireKeys(id, []string{lock}, firstLock)
	if m.random.IntN(2) == 0 {
		m.checkToken(m.tokens[len(m.tokens)-1])
	}
	m.passLock(lock)
}

// passLock deletes lock, and acquires it with a new lease.
func (m *fencingModel) passLock(lock string) {
	m.store.deleteLockKey(lock)
	m.setLease(lock, 0)
	m.acquireKeys(m.store.requireLease(time.Hour), []string{lock}, "")
}

// splitAfterFailedTakeover separates the keys of a first acquisition whose holder is fenced, and passes one to a new lease.
// It removes the key groups of prefix.
func (m *fencingModel) splitAfterFailedTakeover(prefix string) {
	keys, fenceLock := []string{prefix + "group/split-a", prefix + "group/split-b"}, prefix+"group/split-fence"
	fence := m.store.requireLease(time.Hour)
	m.acquireKeys(m.store.requireLease(time.Hour), keys, "")
	m.acquireKeys(fence, []string{fenceLock}, "")
	// The takeover fences the holder of keys, and is then INVALID, because it takes the lock of its own fence.
	takeover := buildJointAcquisition(m.store.requireLease(time.Hour), keys[m.random.IntN(2)], fenceLock)
	takeover.Conditions, takeover.FenceLease = nil, fence
	_, err := m.store.executeUnrecorded(m.buildTxnOperation(takeover))
	m.require(cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the takeover has the error %v", err)
	m.requireSuccess(Await(m.Cluster, func(done func(error)) { m.NewClient("scenario", m.Nodes...).SetGroupDepth(prefix, 0, done) }))
	m.Scheduler.RunFor(3 * time.Second)
	m.splitAt(keys[1], m.Nodes...)
	m.Scheduler.RunFor(failoverTimeout)
	m.passLock(keys[m.random.IntN(2)])
}

// checkToken sends a write with token, and one without its revision.
func (m *fencingModel) checkToken(token *modelToken) {
	siblings := slices.DeleteFunc(slices.Clone(m.tokens), func(other *modelToken) bool { return other.lease != token.lease })
	isOnlyToken := len(siblings) == 1
	for _, revision := range []int64{token.revision, 0} {
		m.store.tokenRevisions[token.lease] = revision
		isVerifiable := isOnlyToken && !m.hasOtherEarlierPut[token.lease]
		if revision != 0 {
			isVerifiable = isOnlyToken || !token.isBeforeUpgrade
		}
		switch {
		case token.isLost:
			m.requireInvalidFence(m.store, token.lease)
			m.invalidCount++
		case !token.isReleased && isVerifiable:
			m.requireValidFence(m.store, token.lease)
			m.validCount++
		default:
			_, _ = m.store.PutKey(&cutlinev1.PutRequest{Key: []byte(formatLeasedKey(m.cell, "fenced")), FenceLease: token.lease})
		}
	}
}

func TestTokenIsValidWhileHeldAndInvalidOnceLost(t *testing.T) {
	options := newClockOptions(1)
	options.HasInitialFeatureLevel = true
	for sequence := range uint64(12) {
		t.Run(fmt.Sprint("sequence=", sequence), func(t *testing.T) {
			runSeeds(t, options, func(s *scenario) {
				s.upgradeAllNodes(directory.FeatureLevelCheckedState)
				m := &fencingModel{
					scenario: s, store: s.newLeaseStore(s.Nodes...), random: rand.New(rand.NewPCG(sequence, s.random.Uint64())),
					leaseByKey: map[string]int64{}, hasOtherEarlierPut: map[int64]bool{},
				}
				prefix := formatLeasedKey(s.cell, "lock/")
				s.declareKeyGroup(prefix)
				var locks []string
				for index := range 5 {
					locks = append(locks, fmt.Sprint(prefix, "group/", index))
				}
				m.leases = []int64{m.store.requireLease(time.Hour), m.store.requireLease(time.Hour), m.store.requireLease(time.Hour)}
				for range m.random.IntN(12) {
					m.executeRandomWrite(locks)
				}
				s.upgradeAllNodes(directory.SupportedFeatureLevel)
				m.isUpgraded = true
				for range 100 {
					if m.executeRandomWrite(locks); len(m.tokens) > 0 {
						m.checkToken(m.tokens[len(m.tokens)-1-m.random.IntN(min(len(m.tokens), 8))])
					}
				}
				m.acquireWithFormerLock(prefix+"group/former", prefix+"group/later")
				for _, token := range m.tokens {
					m.checkToken(token)
				}
				checkedCount := len(m.tokens)
				m.splitAfterFailedTakeover(prefix)
				for _, token := range m.tokens[checkedCount:] {
					m.checkToken(token)
				}
				s.require(m.validCount > 0 && m.invalidCount > 0, "%d tokens had to be valid, and %d invalid", m.validCount, m.invalidCount)
			})
		})
	}
}
