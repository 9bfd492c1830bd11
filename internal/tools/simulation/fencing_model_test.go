package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

type modelToken struct {
	lease, revision int64
	key             string
	// isReleased is set once the lease has ceased to have key, and isLost once another lease has had it.
	isReleased, isLost bool
}

// fencingModel draws requests, and knows which tokens must be valid and invalid after them.
type fencingModel struct {
	*scenario
	store                    *leaseStore
	random                   *rand.Rand
	leases                   []int64
	leaseByKey               map[string]int64
	tokens                   []*modelToken
	validCount, invalidCount int
}

// setLease records that key has the lease with id, or none if that is 0.
func (m *fencingModel) setLease(key string, id int64) {
	m.leaseByKey[key] = id
	for _, token := range m.tokens {
		if token.lease != id && token.key == key {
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
	err := m.store.executeAcquisition(request, keys[0], id)
	if slices.ContainsFunc(keys, func(key string) bool { return m.leaseByKey[key] != 0 }) {
		m.require(err != nil, "the acquisition of %q has succeeded although one exists", keys)
		return
	}
	m.requireSuccess(err)
	for _, key := range keys {
		m.setLease(key, id)
		m.tokens = append(m.tokens, &modelToken{lease: id, revision: m.store.tokens[id].Revision, key: key})
	}
	if ownerKey != "" {
		m.setLease(ownerKey, id)
	}
}

func (m *fencingModel) executeRandomWrite(locks []string) {
	order := m.random.Perm(len(locks))
	id, lock := m.leases[m.random.IntN(len(m.leases))], locks[order[0]]
	switch choice, holder := m.random.IntN(10), m.leaseByKey[lock]; {
	case choice < 5:
		keys := []string{lock}
		if choice == 0 {
			keys = append(keys, locks[order[1]])
		}
		var ownerKey string
		if m.random.IntN(2) == 0 {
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
	default:
		m.store.requirePut(lock, &cutlinev1.PutRequest{Lease: id})
		m.setLease(lock, id)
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

// splitAfterFailedTakeover separates the keys of an acquisition whose fences are closing, and passes one to a new lease.
// It removes the key groups of prefix.
func (m *fencingModel) splitAfterFailedTakeover(prefix string) {
	keys := []string{prefix + "group/split-a", prefix + "group/split-b"}
	m.acquireKeys(m.store.requireLease(time.Hour), keys, "")
	for _, token := range m.tokens[len(m.tokens)-2:] {
		m.checkToken(token)
	}
	takeover, err := m.store.checkLeaseOfPut(&cutlinev1.PutRequest{Key: []byte(keys[m.random.IntN(2)]), Lease: m.store.requireLease(time.Hour)})
	m.requireSuccess(err)
	_, err = m.store.executeUnrecorded(takeover)
	m.require(cutlinev1.FindError(err).GetReason() == cutlinev1.ErrorReason_ERROR_REASON_OPEN_FENCE, "the takeover has the error %v", err)
	m.requireSuccess(Await(m.Cluster, func(done func(error)) { m.NewClient("scenario", m.Nodes...).SetGroupDepth(prefix, 0, done) }))
	m.Scheduler.RunFor(3 * time.Second)
	m.splitAt(keys[1], m.Nodes...)
	m.Scheduler.RunFor(failoverTimeout)
	m.passLock(keys[m.random.IntN(2)])
}

// checkToken sends a write with token.
func (m *fencingModel) checkToken(token *modelToken) {
	m.store.tokens[token.lease] = lease.Token{Key: []byte(token.key), Revision: token.revision}
	switch {
	case token.isLost:
		m.requireInvalidFence(m.store, token.lease)
		m.invalidCount++
	case !token.isReleased:
		m.requireValidFence(m.store, token.lease)
		m.validCount++
	default:
		_, _ = m.store.PutKey(&cutlinev1.PutRequest{Key: []byte(formatLeasedKey(m.cell, "fenced")), FenceLease: token.lease})
	}
}

func (m *fencingModel) runRandomSteps(stepCount int, locks []string) {
	for range stepCount {
		if m.executeRandomWrite(locks); len(m.tokens) > 0 && m.random.IntN(4) != 0 {
			m.checkToken(m.tokens[len(m.tokens)-1-m.random.IntN(min(len(m.tokens), 8))])
		}
	}
}

func TestTokenIsValidWhileHeldAndInvalidOnceLost(t *testing.T) {
	options := newClockOptions(1)
	for sequence := range uint64(12) {
		t.Run(fmt.Sprint("sequence=", sequence), func(t *testing.T) {
			runSeeds(t, options, func(s *scenario) {
				m := &fencingModel{
					scenario: s, store: s.newLeaseStore(s.Nodes...), random: rand.New(rand.NewPCG(sequence, s.random.Uint64())),
					leaseByKey: map[string]int64{},
				}
				prefix := formatLeasedKey(s.cell, "lock/")
				s.declareKeyGroup(prefix)
				var locks []string
				for index := range 5 {
					locks = append(locks, fmt.Sprint(prefix, "group/", index))
				}
				m.leases = []int64{m.store.requireLease(time.Hour), m.store.requireLease(time.Hour), m.store.requireLease(time.Hour)}
				m.runRandomSteps(100+m.random.IntN(60), locks)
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
